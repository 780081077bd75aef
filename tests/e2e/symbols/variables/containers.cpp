// Thread 1 waits in `relax`, and the main thread in `main`.
#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cmath>
#include <complex>
#include <cstdlib>
#include <memory>
#include <string>
#include <thread>
#include <vector>

struct Point {
  float x;
  short tag;
};
struct Base {
  int level = 1;
};
struct Grid : Base {
  int level = 2;
  std::array<int, 2> neighbors{3, -4};
  std::string name = "coarse";
  char rows[2][4] = {"ab", "cd"};
  std::complex<double> shift{1, -0.5};
  std::vector<double> cells = std::vector<double>(1000);
  std::unique_ptr<Point> origin = std::make_unique<Point>(Point{1.5F, 7});
  Grid* parent = nullptr;
};

std::vector<Point> points(100000, {0.5F, 1});
std::vector<std::vector<int>> ragged{{1, 2}, {}, {-3}};
std::atomic<bool> is_ready;
int count = 8;
thread_local int depth = 10;
double* field;
double (*matrix)[3];
void (*enter_plugin)(int);

void relax(const Grid& grid, int length) {
  [[maybe_unused]] int count = 9;
  int table[length][length + 1];
  for (int index = 0; index < length * (length + 1); ++index)
    table[index / (length + 1)][index % (length + 1)] = index;
  depth = 11;
  enter_plugin(21);
  is_ready = true;
  pause();
}

int main() {
  enter_plugin = reinterpret_cast<void (*)(int)>(dlsym(dlopen("libplugin.so", RTLD_NOW), "enter_plugin"));
  field = static_cast<double*>(calloc(300000, sizeof(double)));
  matrix = reinterpret_cast<double(*)[3]>(field);
  field[4] = -2;
  if (getenv("PMI_RANK")[0] == '1') field[200001] = NAN;
  points[70000].x = INFINITY;
  std::thread([] { relax(Grid(), 2); }).detach();
  while (!is_ready) {
  }
  pause();
}
