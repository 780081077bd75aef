/* The tgfs client library: the file calls of a tgfs mount, without the mount. Link with -ltgfs.
 *
 * Paths are relative to the namespace's root: "jobs/sim/@all:format=json/stack".
 *
 * A call that fails returns NULL or -1 and sets errno, and tgfs_get_error_message() names the cause. No call
 * returns EINTR. One deadline, its path's `timeout`, covers all of a call. If the front end has not responded
 * 250 ms later, the call fails with ETIMEDOUT, and the session stays usable.
 *
 * Threads may share a session, whose calls then run concurrently. A file is used by one thread at a time. */
#ifndef TGFS_TGFS_H
#define TGFS_TGFS_H

#include <fcntl.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TGFS_API __attribute__((visibility("default")))

/* The most that one write to a group takes. A longer write fails with EFBIG and has no effect. */
#define TGFS_MAX_WRITE_BYTES 524288

/* A flag of tgfs_open, with O_RDONLY: the first read returns what the members held during the open, which
 * saves it the trip through the tree. Later reads are fresh, and so is one that is called after the path's
 * `timeout`. The flag has no effect within 10 s of an equal read that had 4 MiB of distinct content. */
#define TGFS_O_READ_AT_OPEN (1 << 29)

typedef struct tgfs_session tgfs_session;
typedef struct tgfs_file tgfs_file;

/* Returns the cause of this thread's latest failure. Valid until this thread's next call. */
TGFS_API const char* tgfs_get_error_message(void);

/* Sessions */

/* A `session_directory` that is NULL or empty means $TGFS_SESSION, or else the default. Fails with
 * ECONNREFUSED if no session runs there. The connection and its files continue at the successor of a front
 * end that the supervisor has replaced. After the end of the session, calls fail with ENOTCONN.
 *
 * It may also be `ssh://[USER@]HOST[:PORT][/DIRECTORY]`, or the file of a credential. Both need `tgfs` in
 * $PATH, and fail with ENOTCONN without a session, and EKEYREJECTED once the credential has ended. */
TGFS_API tgfs_session* tgfs_connect(const char* session_directory);
/* Releases the connection's groups, as the death of the process does. Files that are still open fail with
 * ENOTCONN, and must still be closed. Accepts NULL. */
TGFS_API void tgfs_disconnect(tgfs_session* session);

/* Files */

/* Opens a file and fixes its membership. `flags` is O_RDONLY, O_WRONLY or O_RDWR, and for exported files any
 * of O_CREAT, O_TRUNC and O_APPEND. Fails with ENOENT if nothing matches, EINVAL for a bad selector or
 * option, and EHOSTUNREACH without a quorum, or if a node that may have a match did not answer. */
TGFS_API tgfs_file* tgfs_open(tgfs_session* session, const char* path, int flags);

/* Returns the number of bytes copied to `buffer`, or 0 at the end. Offset 0 reads every member afresh
 * (a read of stacks within 10 ms of the open may return the open's sample, unless a write came between), and
 * later offsets continue in the same result. After a write to a group, reads return the write's report from
 * its start, whatever the offset, until one returns 0. The partial content of a single file ends with its
 * cause, such as EHOSTUNREACH, in place of 0. */
TGFS_API ssize_t tgfs_read(tgfs_file* file, void* buffer, size_t size, uint64_t offset);

/* Returns a whole fresh result, or after a write to a group its whole report, and stores its length in `size`
 * unless that is NULL. The bytes are followed by a NUL, and are valid until the next call on `file`.
 * They may be partial: see tgfs_is_complete. */
TGFS_API const char* tgfs_read_all(tgfs_file* file, size_t* size);

/* Applies one command or buffer to every member, at most once. Returns `size` if the report is complete.
 * Fails with EIO if a group's is partial; `file` then refuses writes until it has read the report. Control
 * files ignore `offset`. With O_TRUNC, the first write replaces each file atomically. It may have up to
 * 64 MiB for a single file, and TGFS_MAX_WRITE_BYTES for a group.
 *
 * If the front end is lost (EIO) or does not respond (ETIMEDOUT), the report has `unknown` for every member.
 * Later writes of exported files then fail with ENOTCONN, until the file is opened again. */
TGFS_API ssize_t tgfs_write(tgfs_file* file, const void* data, size_t size, uint64_t offset);

/* Returns false if the latest result or report of `file` is partial. */
TGFS_API bool tgfs_is_complete(const tgfs_file* file);

/* Frees `file`, even on failure. It fails only if work that awaited the close fails: O_TRUNC without a write,
 * or a `select` line without a newline. Accepts NULL. */
TGFS_API int tgfs_close(tgfs_file* file);

/* As tgfs_close, for error paths: without a write, O_TRUNC and O_CREAT leave each file as it was. */
TGFS_API int tgfs_discard(tgfs_file* file);

/* Directories */

typedef struct tgfs_status {
  bool is_directory;
  bool is_writable;
  int64_t size; /* -1 for generated content. */
} tgfs_status;

typedef struct tgfs_entry {
  const char* name; /* A path component: a leading `@` is doubled. */
  bool is_directory;
  bool is_writable;
} tgfs_entry;

typedef struct tgfs_listing {
  size_t entry_count;
  const tgfs_entry* entries;
  const char* missing_nodes; /* The set of nodes that did not answer. Empty if the listing is complete. */
} tgfs_listing;

TGFS_API int tgfs_stat(tgfs_session* session, const char* path, tgfs_status* status);
TGFS_API tgfs_listing* tgfs_list(tgfs_session* session, const char* path);
TGFS_API void tgfs_free_listing(tgfs_listing* listing);

/* Names in writable exports
 *
 * Each call changes each member at most once, and succeeds only if its report is complete. For a group, it
 * fails with EIO if the report is partial, or with the members' own error if none of them is `ok`. A member
 * that already has the directory to make, or lacks the name to remove or chmod, is `ok` unless all are so. */

/* These two also create and remove the named group "groups/NAME", which outlives the connection. */
TGFS_API int tgfs_mkdir(tgfs_session* session, const char* path);
TGFS_API int tgfs_rmdir(tgfs_session* session, const char* path);
/* As `mkdir -p`. The node server's umask reduces `mode`. */
TGFS_API int tgfs_make_directories(tgfs_session* session, const char* path, mode_t mode);
TGFS_API int tgfs_unlink(tgfs_session* session, const char* path);
/* As `rm -r`. A member that has removed only a part is `unknown`. */
TGFS_API int tgfs_remove_tree(tgfs_session* session, const char* path);
/* Fails with EXDEV unless the paths differ only after their last selector, and below their export. */
TGFS_API int tgfs_rename(tgfs_session* session, const char* path, const char* new_path);
TGFS_API int tgfs_chmod(tgfs_session* session, const char* path, mode_t mode);
TGFS_API int tgfs_symlink(tgfs_session* session, const char* target, const char* path);
/* Returns the report of this thread's latest such call, or "" if it has none. Valid until the next one. */
TGFS_API const char* tgfs_get_report(void);

/* Named groups */

/* Creates a named group of the directories that `selection` matches ("jobs/sim/@all"), which is removed when
 * the connection ends. Returns its path ("groups/NAME"), which the caller frees with free(). */
TGFS_API char* tgfs_create_group(tgfs_session* session, const char* selection);

/* Sets */

typedef struct tgfs_names {
  size_t name_count;
  const char* const* names;
  size_t byte_count; /* The names are contiguous: names[0] starts this many bytes, NULs included. */
} tgfs_names;

/* Expands a set such as "0-15,32" or "cn[001-128],login1". The empty string is the empty set. */
TGFS_API tgfs_names* tgfs_expand_set(const char* set);
TGFS_API void tgfs_free_names(tgfs_names* names);
/* Returns the set of `names`, escaped for use in a selector. The caller frees it with free(). */
TGFS_API char* tgfs_fold_set(const char* const* names, size_t name_count);

/* The same for sets of numbers, such as ranks. Expansion gives ascending numbers, or EDOM for a set that has
 * other names or zero padding. The caller frees either result with free(). */
TGFS_API uint64_t* tgfs_expand_numbers(const char* set, size_t* number_count);
TGFS_API char* tgfs_fold_numbers(const uint64_t* numbers, size_t number_count);

#ifdef __cplusplus
}
#endif

#endif /* TGFS_TGFS_H */
