# Tests include each other's helpers as "unit/LAYER/NAME/FILE".
include_directories(..)
tgfs_add_subdirectories(.)
