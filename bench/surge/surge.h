// The parts of the benchmark: replicas, stand-ins for the other processes, and operators.
#pragma once

#include <atomic>
#include <thread>

#include "app/launch/access.h"
#include "lab/workload/workload.h"

namespace fabric::surge {

struct Setting {
  Plant plant;
  std::filesystem::path dir;
  std::uint16_t base_port = 0;
  security::Credentials credentials;
  std::size_t watchers = 0;
};

// The product's registry, log, store, control network and API, with every link up. It never returns.
[[noreturn]] void run_replica(const Setting& setting, ProcessId self);

// Every router and node, each with its own connections to the replicas and the product's side of the
// protocol. Their media is always complete, so a take misses only through the registry.
class Crowd {
 public:
  explicit Crowd(const Setting& setting);
  ~Crowd();

  bool playing() const;
  std::uint64_t missed() const;  // takes, each time

 private:
  class Member;
  std::vector<std::unique_ptr<Member>> members_;
  std::vector<std::jthread> threads_;
};

struct Answered {
  int status = 0;
  Nanos reply{0};  // these count from when the request was due
  Nanos cut{0};    // on the frame first named
  std::size_t sendings = 0;
};

// Sends on schedule as a drill's operators do, and lists all destinations once a second meanwhile.
std::vector<Answered> operate(const Setting& setting, const std::vector<lab::TimedSalvo>& salvos,
                              const std::function<void()>& on_start);

struct Results {
  std::vector<Answered> answers;
  std::uint64_t missed = 0;
  std::vector<std::string> costs;  // a line for each replica
};

// See model.cpp.
Results run_model(const Plant& plant, const std::vector<lab::TimedSalvo>& salvos);

}  // namespace fabric::surge
