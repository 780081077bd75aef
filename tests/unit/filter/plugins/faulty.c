/* A plug-in that counts members. The options `map`, `merge` and `render` name a fault of that function. */
#include <errno.h>
#include <inttypes.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <tgfs/filter.h>
#include <unistd.h>

static int has_fault(tgfs_filter_call* call, const char* function, const char* fault) {
  const char* value = call->get_option(call, function);
  return value != NULL && strcmp(value, fault) == 0;
}

static int inject_fault(tgfs_filter_call* call, const char* function) {
  static char filler[16 * TGFS_FILTER_MAX_STATE_BYTES];
  if (has_fault(call, function, "crash")) raise(SIGSEGV);
  if (has_fault(call, function, "exit")) _exit(7);
  if (has_fault(call, function, "library_exit")) exit(8);
  if (has_fault(call, function, "abort")) abort();
  while (has_fault(call, function, "hang")) pause();
  if (has_fault(call, function, "slow")) usleep(400000);
  if (has_fault(call, function, "oversize")) {
    /* The second write exceeds the limit and is not copied, so the call ends well within its time limit. */
    call->write_bytes(call, filler, 1);
    call->write_bytes(call, filler, sizeof filler);
  }
  if (has_fault(call, function, "escape")) call->write_formatted(call, "\033[2J");
  if (has_fault(call, function, "bad_member")) call->write_members(call, &(uint64_t){UINT64_MAX}, 1);
  return has_fault(call, function, "error") ? call->report_error(call, EDOM, "injected error") : 0;
}

static uint64_t decode_count(tgfs_filter_bytes state) {
  uint64_t count = 0;
  if (state.size > 0) memcpy(&count, state.data, sizeof count);
  return count;
}

static int check_options(tgfs_filter_call* call) {
  call->get_option(call, "map");
  call->get_option(call, "merge");
  call->get_option(call, "render");
  return inject_fault(call, "check_options");
}

static int map_member(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content) {
  (void)member;
  const uint64_t count = has_fault(call, "map", "count_bytes") ? content.size : 1;
  call->write_bytes(call, &count, sizeof count);
  return inject_fault(call, "map");
}

static int merge_states(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right) {
  uint64_t count = decode_count(left) + decode_count(right);
  if (has_fault(call, "merge", "keep_left")) count = decode_count(left);
  if (has_fault(call, "merge", "average")) count /= 2;
  call->write_bytes(call, &count, sizeof count);
  return inject_fault(call, "merge");
}

static int render_state(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format) {
  (void)format;
  if (has_fault(call, "render", "string")) {
    call->write_json_string(call, (tgfs_filter_bytes){"a\"b", 3});
  } else {
    call->write_formatted(call, "%" PRIu64, decode_count(state));
  }
  return inject_fault(call, "render");
}

const tgfs_filter tgfs_filter_plugin = {ABI_VERSION, check_options, map_member, merge_states, render_state};
