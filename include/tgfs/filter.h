/* The interface of tgfs filter plug-ins.
 *
 * A plug-in is a shared library NAME.so that defines `tgfs_filter_plugin`. It links to no tgfs library. Node
 * servers map each member's bytes to a state, node servers and relays merge states, and the front end renders
 * the final state. tgfs merges each member's state exactly once, whatever fails.
 *
 * A state is a byte string of at most TGFS_FILTER_MAX_STATE_BYTES. It crosses hosts, so it must hold no
 * pointer. The empty state is the identity of `merge`.
 *
 * The functions run one at a time, always in a child process of the daemon. tgfs can reload them between
 * any two calls, so a global variable is only a cache. Every pointer that tgfs passes or returns is valid
 * until the plug-in's function returns, and has no particular alignment. tgfs copies what it is given. */
#ifndef TGFS_FILTER_H
#define TGFS_FILTER_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TGFS_FILTER_ABI_VERSION 1
#define TGFS_FILTER_MAX_STATE_BYTES 1048576

/* Bytes without a terminating NUL. */
typedef struct tgfs_filter_bytes {
  const char* data;
  size_t size;
} tgfs_filter_bytes;

/* Identifies a member within one read. It is not a rank: `write_members` prints its name. */
typedef uint64_t tgfs_filter_member;

typedef enum tgfs_filter_format { TGFS_FILTER_TEXT = 0, TGFS_FILTER_JSON = 1 } tgfs_filter_format;

/* The services of tgfs during one call of a plug-in's function. */
typedef struct tgfs_filter_call tgfs_filter_call;
struct tgfs_filter_call {
  /* Returns the value of the selector's option `key`, or NULL. */
  const char* (*get_option)(tgfs_filter_call* call, const char* key);
  /* Appends to the call's output: a state, or the rendered result. */
  void (*write_bytes)(tgfs_filter_call* call, const void* data, size_t size);
  /* Appends text formatted as by printf(3). */
  void (*write_formatted)(tgfs_filter_call* call, const char* format, ...)
      __attribute__((format(printf, 2, 3)));
  /* Appends `text` as a JSON string, with its quotes. */
  void (*write_json_string)(tgfs_filter_call* call, tgfs_filter_bytes text);
  /* In `render` only: appends the folded names, such as 0-15,32, of an array of `count` tgfs_filter_member
   * values in any order. The names need no escaping inside a JSON string. */
  void (*write_members)(tgfs_filter_call* call, const void* members, size_t count);
  /* Sets the message that the user sees if the function fails, and returns `code`. */
  int (*report_error)(tgfs_filter_call* call, int code, const char* message);
};

/* Each function returns 0, or a positive errno value. */
typedef struct tgfs_filter {
  uint32_t abi_version; /* TGFS_FILTER_ABI_VERSION */

  /* Checks the options when a group is opened. A failure, or an option of the selector that this function
   * does not get, refuses the open with EINVAL. NULL means that the plug-in has no options. */
  int (*check_options)(tgfs_filter_call* call);
  /* Writes the state of one member. `content` follows the options `cut` and `field`. A failure fails only
   * this member. */
  int (*map)(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content);
  /* Writes the state of the members of two non-empty states. It must be associative and commutative, which
   * `tgfs check-filter` tests. */
  int (*merge)(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right);
  /* Writes the result for `state`, which may be empty: lines of text, or one JSON value. */
  int (*render)(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format);
} tgfs_filter;

__attribute__((visibility("default"))) extern const tgfs_filter tgfs_filter_plugin;

#ifdef __cplusplus
}
#endif

#endif
