// One global for each rule of C++'s lookup of members.
#include <unistd.h>

struct Base {
  int shared = 1;
  int dominated = 2;
  int method = 3;
  static constexpr int kLimit = 4;
  static int total;
};
int Base::total = 5;
struct Left : virtual Base {
  int twice = 6;
  int dominated = 7;
};
struct Right : virtual Base {
  int twice = 8;
};
enum class Phase { kSetup, kSolve };
struct Diamond : Right, Left {
  void method() {}
  Phase phase = Phase::kSolve;
  struct {
    unsigned low : 3;
    int high : 13;
  } bits{5, -9};
};
Diamond diamond;
Diamond* pointer = &diamond;

namespace outer {
inline namespace v2 {
struct Options {
  static constexpr double kRatio = 0.5;
} options;
}  // namespace v2
}  // namespace outer

int main() {
  pause();
  return Base::kLimit + outer::Options::kRatio;
}
