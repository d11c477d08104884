// Notes a moment in a file that is mapped, so that it costs a clock reading and outlasts a kill. Each process
// writes $FABRIC_PROBES/NAME, and does nothing if that is unset.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string>

namespace probe {

struct Note {
  std::int64_t time;
  char what[16];
  std::int32_t a, b;
};

inline constexpr std::size_t kMostNotes = 60'000;
inline Note* notes = nullptr;
inline std::atomic<std::size_t> taken;

inline void begin(const std::string& name) {
  const char* folder = std::getenv("FABRIC_PROBES");
  if (folder == nullptr || notes != nullptr) return;
  const int file = open((folder + ("/" + name)).c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (file < 0 || ftruncate(file, kMostNotes * sizeof(Note)) != 0) return;
  notes = static_cast<Note*>(mmap(nullptr, kMostNotes * sizeof(Note), PROT_WRITE, MAP_SHARED, file, 0));
  std::memset(notes, 0, kMostNotes * sizeof(Note));
}

inline void note(const char* what, std::int64_t a = 0, std::int64_t b = 0) {
  const std::size_t at = notes == nullptr ? kMostNotes : taken++;
  if (at >= kMostNotes) return;
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  notes[at] = {now.tv_sec * 1'000'000'000 + now.tv_nsec, {}, static_cast<int>(a), static_cast<int>(b)};
  std::string_view(what).copy(notes[at].what, sizeof(Note::what));
}

// For comparing designs within one run, each for a second in turn.
inline std::size_t turn(std::size_t designs) {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec % designs;
}

inline std::string name(std::size_t routes, auto step, const char* end) {
  const std::array steps{" entry", " media", " hint"};
  if (routes > 1 && routes <= 100) return "#";
  return std::string(routes == 1 ? "#one" : "#big") + steps[static_cast<int>(step)] + end;
}

}  // namespace probe
