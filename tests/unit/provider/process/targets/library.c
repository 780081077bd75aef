// A shared library that stack_target calls through.
__attribute__((visibility("default"))) void call_from_library(void (*callback)(void)) { callback(); }
