/* A tgfs filter plug-in: the members whose stack has at least `depth` frames, and the greatest depth.
 *
 *   cc -O2 -shared -fPIC -o deep.so deep.c
 *   cat jobs/sim/@all:filter=deep:depth=40/stack
 *
 * A state is the greatest depth as a uint64_t, followed by an array of the deep members. */
#include <errno.h>
#include <inttypes.h>
#include <stdlib.h>
#include <string.h>
#include <tgfs/filter.h>

/* Returns the option `depth`, or 0 if it is missing or not a positive integer. */
static uint64_t get_min_depth(tgfs_filter_call* call) {
  const char* text = call->get_option(call, "depth");
  return text != NULL && text[strspn(text, "0123456789")] == '\0' ? strtoull(text, NULL, 10) : 0;
}

/* Removes the depth from the start of `state`, which leaves the members. */
static uint64_t take_depth(tgfs_filter_bytes* state) {
  uint64_t depth = 0;
  if (state->size == 0) return 0;
  memcpy(&depth, state->data, sizeof depth);
  state->data += sizeof depth;
  state->size -= sizeof depth;
  return depth;
}

static int check_options(tgfs_filter_call* call) {
  return get_min_depth(call) > 0 ? 0 : call->report_error(call, EINVAL, "depth must be a positive integer");
}

static int map_member(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content) {
  uint64_t depth = 0;
  const char* end = content.data + content.size;
  for (const char* line = content.data; (line = memchr(line, '\n', end - line)) != NULL; ++line) ++depth;
  if (depth == 0) return call->report_error(call, ENODATA, "content has no frame");
  call->write_bytes(call, &depth, sizeof depth);
  if (depth >= get_min_depth(call)) call->write_bytes(call, &member, sizeof member);
  return 0;
}

static int merge_states(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right) {
  const uint64_t left_depth = take_depth(&left);
  const uint64_t right_depth = take_depth(&right);
  call->write_bytes(call, left_depth > right_depth ? &left_depth : &right_depth, sizeof(uint64_t));
  call->write_bytes(call, left.data, left.size);
  call->write_bytes(call, right.data, right.size);
  return 0;
}

static int render_state(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format) {
  const int is_json = format == TGFS_FILTER_JSON;
  const uint64_t depth = take_depth(&state);
  call->write_formatted(
      call,
      is_json ? "{\"max_depth\": %" PRIu64 ", \"members\": \"" : "max_depth: %" PRIu64 "\nmembers: ", depth);
  call->write_members(call, state.data, state.size / sizeof(tgfs_filter_member));
  call->write_formatted(call, is_json ? "\"}" : "\n");
  return 0;
}

const tgfs_filter tgfs_filter_plugin = {
    .abi_version = TGFS_FILTER_ABI_VERSION,
    .check_options = check_options,
    .map = map_member,
    .merge = merge_states,
    .render = render_state,
};
