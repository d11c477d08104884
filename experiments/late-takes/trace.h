// Notes a line of text in a mapped file, so that it costs no system call and outlasts a kill. Each process
// writes $FABRIC_TRACE/NAME.PID, and does nothing if that is unset.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

namespace tracing {

struct Line {
  double time;
  char text[120];
};

inline constexpr std::size_t kMostLines = 30'000;
inline Line* lines = nullptr;
inline std::atomic<std::size_t> taken;

inline double clock_ms(clockid_t clock = CLOCK_MONOTONIC) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

inline double ms(std::chrono::nanoseconds time) { return time.count() / 1e6; }

inline void begin(const std::string& name) {
  const char* folder = std::getenv("FABRIC_TRACE");
  if (folder == nullptr || lines != nullptr) return;
  const std::string path = folder + ("/" + name + "." + std::to_string(getpid()));
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (file < 0 || ftruncate(file, kMostLines * sizeof(Line)) != 0) return;
  lines = static_cast<Line*>(mmap(nullptr, kMostLines * sizeof(Line), PROT_WRITE, MAP_SHARED, file, 0));
  std::memset(lines, 0, kMostLines * sizeof(Line));
}

inline void note(const char* format, auto... values) {
  const std::size_t at = lines == nullptr ? kMostLines : taken++;
  if (at >= kMostLines) return;
  lines[at].time = clock_ms();
  std::snprintf(lines[at].text, sizeof(Line::text), format, values...);
}

inline rusage usage() {
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  return used;
}

// Notes its own life if that is over `least` ms: the time, the thread's CPU time, the CPU, and how often it
// blocked, was preempted and faulted a page in.
struct Span {
  const char* what;
  double least;
  double began = clock_ms();
  double used = clock_ms(CLOCK_THREAD_CPUTIME_ID);
  rusage before = usage();

  ~Span() {
    if (const double took = clock_ms() - began; took > least)
      note("%s %.1f %.1f @%d b%ldp%ldf%ld", what, took, clock_ms(CLOCK_THREAD_CPUTIME_ID) - used,
           sched_getcpu(), usage().ru_nvcsw - before.ru_nvcsw, usage().ru_nivcsw - before.ru_nivcsw,
           usage().ru_minflt - before.ru_minflt);
  }
};

}  // namespace tracing
