# cpack's External generator runs this script to turn the staged installation into a wheel.
find_program(python NAMES ${CPACK_TGFS_PYTHON} python3 REQUIRED)
string(REPLACE . _ glibc_tag ${CPACK_TGFS_GLIBC_VERSION})
execute_process(
  COMMAND ${python} -B ${CMAKE_CURRENT_LIST_DIR}/pack_wheel.py ${CPACK_TEMPORARY_DIRECTORY} ${CPACK_TGFS_WHEEL_METADATA}
          manylinux_${glibc_tag}_${CPACK_TGFS_ARCHITECTURE} ${CPACK_TOPLEVEL_DIRECTORY}
  OUTPUT_VARIABLE CPACK_EXTERNAL_BUILT_PACKAGES OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
