// A running plant, simulated or real, as a drill drives it. Tasks and callbacks run inside run_until.
#pragma once

#include <filesystem>

#include "lab/judge/judge.h"
#include "lab/sim/simulation.h"

namespace fabric::lab {

class Company;

enum class DiskChange : std::uint8_t {
  save,  // keeps a copy, for `old`
  old,
  empty,
  corrupt,
  worn,  // only the as-run log is damaged
};

struct Usage {
  double cpu_seconds = 0;
  double peak_rss_mib = 0;
  double pss_mib = 0;  // now, with each shared page counted once
  WorkDone work = {};  // only in a simulation

  Usage since(const Usage& before) const {
    return {cpu_seconds - before.cpu_seconds, peak_rss_mib, pss_mib, work.since(before.work)};
  }
  Usage& operator+=(const Usage& other) {
    cpu_seconds += other.cpu_seconds;
    peak_rss_mib += other.peak_rss_mib;
    pss_mib += other.pss_mib;
    return *this;
  }
};

class Harness {
 public:
  virtual ~Harness() = default;

  virtual TrueTime launched() const = 0;
  virtual TrueTime now() const = 0;
  virtual void at(TrueTime time, std::function<void()> task) = 0;
  virtual void run_until(TrueTime time) = 0;

  // For slow work that must not hold up the schedule. It runs in order, may call `at`, and `flush` waits for
  // it.
  virtual void aside(std::function<void()> work) = 0;
  virtual void flush() = 0;

  // Gives up after kRequestTimeout.
  virtual void request(ProcessId to, web::Request request, OnResponse done) = 0;

  virtual void inject(const Fault& fault) = 0;
  virtual void begin(const Weather& /*weather*/) {
    throw std::invalid_argument("this plant's weather cannot be changed");
  }
  virtual void start(ProcessId process) = 0;
  virtual void kill(ProcessId process, bool power_loss) = 0;
  virtual void set_paused(ProcessId process, bool paused) = 0;
  virtual void change_disk(ProcessId replica, DiskChange change) = 0;  // but for `save`, while it is dead

  // Starts a node's successor, and kills it after `life` unless it has taken over by then.
  virtual void hand_over(ProcessId /*node*/, std::optional<Nanos> /*life*/) {
    throw std::invalid_argument("this plant's nodes cannot be handed over");
  }
  virtual HandOvers hand_overs() const { return {}; }

  // The registry has accepted this edition, so processes start and stop as `fabric up` has them. It must
  // outlive the harness.
  virtual void take_edition(const Plant& /*edition*/) {
    throw std::invalid_argument("this plant cannot be changed");
  }

  // Those that have died without being killed. In a simulation such a death ends the simulator.
  virtual std::vector<ProcessId> crashed() const { return {}; }

  // Lets real processes, and this one, run on any of these CPUs from now on.
  virtual void move_to(const std::vector<int>& /*cpus*/) {}

  // Ends the processes that it started, so that they leave the host to the judge.
  virtual void halt() {}

  // Keeps a real plant's folder, with its logs, the replicas' data and the judge's trace, and says where it
  // is. A simulation needs none, since its seed repeats it.
  virtual std::optional<std::filesystem::path> keep_folder() { return {}; }

  // From the first call to the second, the times at which the host kept real processes from running.
  virtual void watch_host() {}
  virtual std::vector<Window> host_stalls() { return {}; }

  // The same for each process, whatever the cause: weather and the plant's own work count too.
  virtual void watch_hold_ups() {}
  virtual HoldUps hold_ups() { return {}; }

  // A simulated process then starts again on its latest edition, as a real one always does.
  virtual void keep_editions() {}
  virtual void forward_in_kernels() {}

  // In a simulation, work then takes time.
  virtual void charge_for_work() {}

  // So far, of all the plant's processes. In a simulation, of the simulator, but for work that is charged.
  virtual Usage usage() = 0;

  // The CPU time of that, as the plant counts it toward full CPUs. It is cheap enough to ask for often.
  virtual double load_seconds() { return usage().cpu_seconds; }
};

inline constexpr auto kRequestTimeout = 4s;

// What a real run makes of missed limits, of frames lost to a fault, and of salvos split by one.
enum class Timing : std::uint8_t {
  ignore,  // it only counts them, and a missed limit makes it inconclusive
  judge,   // they are violations unless the host stalled
  strict,  // they are violations
};

struct RealOptions {
  std::filesystem::path fabric;  // the program
  std::filesystem::path plant_file;
  std::filesystem::path keep;   // the plant's folder; empty: a temporary one
  std::uint16_t base_port = 0;  // 0: any that is free
  unsigned readers = 0;         // the judge's threads; 0: by the size of the plant
  Timing timing = Timing::judge;
  std::optional<std::set<LinkId>> wan_links = {};  // if its weather has a `wan`: those that cross one
};

inline constexpr std::size_t kWitnessConnections = 128;  // to each replica

// This host's part of a plant that `fabric up --test-signal` is already running.
struct RunningOptions {
  std::filesystem::path dir;  // empty: this host has none
  std::filesystem::path credentials;
  std::uint16_t base_port = 7000;
};

// These attach the judge, which must finish before the harness is destroyed.
std::unique_ptr<Harness> simulate_plant(const Plant& plant, std::uint64_t seed, TrueTime start, Judge& judge,
                                        Company* company = nullptr);  // which a region needs
std::unique_ptr<Harness> launch_plant(const Plant& plant, std::uint64_t seed, const RealOptions& options,
                                      Judge& judge);
std::unique_ptr<Harness> join_plant(const Plant& plant, std::uint64_t seed, const RunningOptions& options,
                                    Judge& judge);

}  // namespace fabric::lab
