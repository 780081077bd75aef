# Fails if the protocol's code, or the project's code that it calls, needs a function that may make a system call.
# Arguments: LINKER, NM, OUTPUT, and the archives PROTOCOL_LIBRARIES and OTHER_LIBRARIES.
cmake_policy(VERSION 3.25)
execute_process(COMMAND ${LINKER} -r -o ${OUTPUT} --whole-archive ${PROTOCOL_LIBRARIES} --no-whole-archive
                        --start-group ${OTHER_LIBRARIES} --end-group COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND ${NM} --undefined-only --demangle --format=just-symbols ${OUTPUT} OUTPUT_VARIABLE symbols
                COMMAND_ERROR_IS_FATAL ANY)
string(REGEX REPLACE "[][;]" "" symbols "${symbols}")
string(REGEX MATCHALL "[^\n]+" symbols "${symbols}")
if(NOT "memcpy" IN_LIST symbols)
  message(FATAL_ERROR "expected memcpy among the undefined symbols of ${OUTPUT}")
endif()

set(allowed_patterns
    "^(operator (new|delete)|typeinfo for void|(vtable|VTT|typeinfo) for (std|__cxxabiv1)::|([a-z ]+ )?(std|absl|re2)::)"
    "^(_GLOBAL_OFFSET_TABLE_|_Unwind_|__(cxa|gxx|cpu|aarch64|asan|tsan|ubsan|gcov|stack_chk)_|__dso_handle)"
    "^(__u?(div|mod|divmod)ti[34]|__popcountdi2|__[a-z]+tf[a-z0-9]*|__errno_location|__libc_single_threaded)$"
    "^(__)?(mem(chr|cmp|cpy|move|set)|str(cmp|ncasecmp|len|to[a-z]+|verscmp|error[a-z_]*)|snprintf)(_chk)?$"
    "^(sqrtl?|erfc|log1p|pow|fnmatch|sigabbrev_np|__libc_current_sigrt(min|max)|ceil|l?l?round|localeconv|abort|pthread_mutex_(un)?lock)$")
set(forbidden_pattern "clock::now|std::(thread|this_thread|filesystem|random_device|condition_variable)|fstream|filebuf|std::c(out|err|log|in)$")
foreach(symbol IN LISTS symbols)
  set(is_allowed FALSE)
  foreach(pattern IN LISTS allowed_patterns)
    if(symbol MATCHES "${pattern}")
      set(is_allowed TRUE)
    endif()
  endforeach()
  if(NOT is_allowed OR symbol MATCHES "${forbidden_pattern}")
    message(SEND_ERROR "src/protocol needs ${symbol}; I/O, clocks and threads belong behind Environment")
  endif()
endforeach()
