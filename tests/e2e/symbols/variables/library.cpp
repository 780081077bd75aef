int library_step = 1;
static int call_count;

void advance_library() { library_step += ++call_count; }
