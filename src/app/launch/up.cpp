#include "app/launch/up.h"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <boost/json.hpp>
#include <fstream>

#include "app/launch/access.h"
#include "app/launch/children.h"
#include "app/launch/edition.h"
#include "app/launch/gateways.h"
#include "app/launch/last_run.h"
#include "app/launch/logging.h"
#include "app/launch/lookout.h"
#include "app/launch/occupants.h"
#include "app/launch/placement.h"
#include "app/launch/readiness.h"
#include "app/launch/restarts.h"
#include "app/launch/signals.h"
#include "app/launch/succession.h"
#include "app/launch/timing.h"
#include "host/runtime/host_network.h"
#include "host/runtime/layout.h"
#include "host/runtime/pin.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/true_clock.h"
#include "plant/change.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using runtime::true_now;

constexpr const char* kNewPlantHint =
    ". A new plant plays once each of its hosts has answered. To do without some, start the replicas' hosts "
    "with --new-plant";

fs::path listing_path(const PlantOptions& options) { return options.dir / "plant.json"; }
fs::path early_listing_path(const PlantOptions& options) { return options.dir / "starting.json"; }

// The options that every process gets, in a form that works from any folder and at any later time.
PlantOptions pinned(PlantOptions options) {
  options.plant_file = fs::absolute(options.plant_file);
  options.dir = fs::absolute(options.dir);
  if (!options.credentials.empty()) options.credentials = fs::absolute(options.credentials);
  if (options.started_ns == 0) options.started_ns = epoch_ns(true_now());
  return options;
}

std::vector<std::string> argv_of(const fs::path& program, const Process& process,
                                 const PlantOptions& options) {
  std::vector<std::string> argv{program, std::string(name_of(process.role)), options.plant_file};
  const auto add = [&](const char* flag, const auto& value) {
    argv.insert(argv.end(), {flag, fmt::to_string(value)});
  };
  add("--name", process.name);
  add("--dir", options.dir.string());
  add("--base-port", options.base_port);
  add("--seed", options.seed);
  if (!options.region.empty()) add("--region", options.region);
  add("--started", options.started_ns);
  if (!options.credentials.empty()) add("--credentials", options.credentials.string());
  if (options.as_run_days && process.role == Role::registry) add("--as-run-days", *options.as_run_days);
  argv.emplace_back("--as-kept");
  if (options.kernel_forwarding) argv.emplace_back("--kernel-forwarding");
  if (options.test_signal) argv.emplace_back("--test-signal");
  if (options.no_shared_memory) argv.emplace_back("--no-shared-memory");
  if (!options.udp_links.empty()) add("--udp-links", fmt::join(options.udp_links, ","));
  if (options.json) argv.emplace_back("--json");
  return argv;
}

std::vector<ProcessId> processes_on(const Plant& plant, const std::string& host) {
  std::vector<ProcessId> ids;
  for (const ProcessId id : present(plant.processes)) {
    if (host.empty() || plant.processes[id].host == host) ids.push_back(id);
  }
  return ids;
}

class Supervisor {
 public:
  Supervisor(fs::path program, std::shared_ptr<const Plant> plant, const UpOptions& options)
      : program_(std::move(program)),
        plant_(std::move(plant)),
        options_(pinned(options.plant)),
        host_(options.host),
        here_(processes_on(*plant_, options.host)),
        credentials_(credentials_for(*plant_, here_, options_.credentials)),
        layout_(*plant_, options_.base_port),
        janitor_([this] { tidy(); }) {
    if (options.restart) restarts_.emplace();
  }

  void start(const UpNote& note) {
    check_no_log_is_left(options_, *plant_, here_);
    tidy();
    if (spans_hosts_ && !plant_->edition.port_offsets.empty()) {
      awaits_ports_until_ = true_now() + timing::kTimeToFreePorts;
    } else {
      for (const ProcessId id : here_) runtime::check_ports_free(*plant_, layout_, id);
    }
    runtime::save_time_anchor(options_.dir);
    if (const std::string moves = moved_ports(options_, *plant_); !moves.empty())
      herald_.trouble("ports_moved", "Ports have moved: " + moves);
    keep_edition(options_.dir, *plant_, true);
    note.write();
    if (!spans_hosts_) fs::remove(restart_path(options_.dir));  // no lookout would keep it true
    if (options_.new_plant) note_not_new(options_.dir);
    estimate_ = estimate(*plant_, !options_.no_shared_memory, options_.udp_links);
    check_buffers();
    // Other regions may share the host, and would choose the same CPUs.
    if (!plant_->region) cpus_ = place(*plant_, estimate_, here_, runtime::allowed_cpus());
    spare_cpus_ = left_over(cpus_, runtime::allowed_cpus());
    free_cpu_ = cpu_to_leave_free(*plant_, here_, runtime::allowed_cpus());
    check_room();
    for (const ProcessId id : here_) start(id);
    gateways_.follow(*plant_, host_, children_);
    write_whole(early_listing_path(options_), json::object{{"processes", listing_}});
    unheard_ = here_;
    if (plant_->edition.number() > 0) tell_edition();
  }

  // False if asked to stop first, or if it must start again.
  bool await_playing() {
    Patience patience(true_now(), spans_hosts_);
    const Nanos interval = spans_hosts_ ? readiness_interval(*plant_) : timing::kUpLook;
    const std::size_t turns_to_tell = timing::kTimeToTell / interval + 1;
    Readiness readiness{Readiness::starting};
    for (std::size_t turn = here_.front(); pause(interval) && !is_astray(); ++turn) {
      follow_edition();
      if (spans_hosts_) std::erase_if(unheard_, std::bind_front(&Supervisor::answers, this));
      const ProcessId replica = plant_->replicas[turn % plant_->replicas.size()];
      readiness = dials_ ? readiness_here()
                         : ask_readiness(*plant_, url_of(replica),
                                         access_as(security::Rank::viewer, credentials_), readiness);
      for (const Children::Ending& ending : reap()) {
        if (tries_again(ending)) continue;
        if (!is_failed_start(ending)) {
          report(ending);
          continue;
        }
        last_look_ = {};  // its port may be one that another host has kept
        if (is_astray()) return false;
        throw std::runtime_error(ending.account);
      }
      if (readiness.stage == Readiness::playing) return true;
      const auto awaited = [&] {
        if (dials_) return readiness.awaited;
        return ask_why_recovery_is_needed(url_of(replica), access_as(security::Rank::admin, credentials_))
            .value_or(readiness.awaited);
      };
      if ((turn + 1 - here_.front()) % turns_to_tell == 0)
        herald_.trouble("waiting", "Waiting: " + awaited() + (is_new_host() ? kNewPlantHint : ""));
      if (patience.lasts(readiness.stage, true_now())) continue;
      if (readiness.stage == Readiness::starting)
        throw std::runtime_error("the plant did not start: " + awaited());
      herald_.trouble("incomplete", "Not every destination plays: " + readiness.awaited);
      return true;
    }
    return false;
  }

  void announce() {
    announced_ = true;
    if (!spans_hosts_) forget_former_edition(options_.dir);
    write_listing();
    fs::remove(early_listing_path(options_));
    const std::string logs = options_.dir / "logs";
    std::string text =
        fmt::format("{} is playing, with {} processes here. Logs are in {}",
                    options_.region.empty() ? plant_->name : options_.region, listing_.size(), logs);
    boost::json::object facts{{"name", plant_->name}, {"processes", listing_.size()}, {"logs", logs}};
    // A venue reaches the plant only over its links, which carry no web pages.
    if (!dials_) {
      const std::string console =
          layout_.url(*plant_, plant_->replicas[0], static_cast<bool>(credentials_)) + '/';
      text += "\nConsole: " + console;
      facts["console"] = console;
    }
    herald_.news("playing", text, facts);
  }

  void watch(double seconds) {
    const auto began = std::chrono::steady_clock::now();
    const std::chrono::duration<double> limit{seconds};
    while ((seconds == 0 || std::chrono::steady_clock::now() - began < limit) && pause(timing::kUpLook) &&
           !is_astray()) {
      follow_edition();
      for (const Children::Ending& ending : reap()) report(ending);
    }
  }

  // The edition to start again on, once it has stopped for that.
  const std::shared_ptr<Plant>& right_edition() const { return right_edition_; }

  // Whether all that still ran stopped cleanly.
  bool stop() {
    bool clean = true;
    for (const Children::Ending& ending : children_.stop()) {
      if (!ending.clean) report(ending);
      clean &= ending.clean;
    }
    return clean;
  }

 private:
  void report(const Children::Ending& ending) const {
    herald_.trouble("ended", ending.account, {{"process", ending.name}, {"clean", ending.clean}});
  }

  bool is_new_host() const { return spans_hosts_ && !dials_ && last_restart(options_.dir) == PlantTime{}; }

  Readiness readiness_here() const {
    for (const ProcessId id : here_) {
      if (Readiness found = ask_if_dialled_in(*plant_, id, url_of(id)); found.stage != Readiness::playing)
        return found;
    }
    return {Readiness::playing};
  }

  bool answers(ProcessId id) const {
    http::BlockingClient client(url_of(id), access_as(security::Rank::viewer, credentials_));
    return client.send({"GET", "/healthz"}, 1s).response.has_value();
  }

  // A host that shares this one's address, and has no record of the kept ports, may hold one until it learns.
  bool tries_again(const Children::Ending& ending) {
    const auto id = plant_->process_ids.find(ending.name);
    if (ending.clean || ending.killed || id == plant_->process_ids.end() || true_now() > awaits_ports_until_)
      return false;
    if (!restarts_) to_start_.push_back(id->second);
    return true;
  }

  // This host may be on air for hours while it waits for another.
  bool is_failed_start(const Children::Ending& ending) const {
    if (!spans_hosts_) return true;
    return !ending.clean && !ending.killed && std::ranges::any_of(unheard_, [&](ProcessId id) {
      return plant_->processes[id].name == ending.name;
    });
  }

  // Those that have ended for good. The door of a node's successor may open a moment after the node has gone.
  std::vector<Children::Ending> reap() {
    std::vector<Children::Ending> endings = children_.reap();
    tend_gateways(endings);
    std::erase_if(endings, [&](const Children::Ending& ending) {
      const auto id = plant_->process_ids.find(ending.name);
      if (id == plant_->process_ids.end()) return ending.clean;
      if (plant_->processes[id->second].role != Role::node) return false;
      if (ending.clean || ending.killed)
        awaiting_successor_.emplace_back(ending, true_now() + timing::kTimeToSucceed);
      return ending.clean || ending.killed;
    });
    std::erase_if(awaiting_successor_, [&](const auto& each) {
      if (follow_successor(each.first.name)) return true;
      if (true_now() <= each.second) return false;
      endings.push_back(each.first);
      return true;
    });
    if (restarts_) plan_restarts(*restarts_, endings);
    if (start_added()) update_listing();
    return endings;
  }

  // No gateway's failure may end the plant, even as it starts.
  void tend_gateways(std::vector<Children::Ending>& endings) try {
    std::erase_if(endings, [&](const Children::Ending& ending) {
      if (!gateways_.note(ending, restarts_.has_value())) return false;
      report(ending);
      return true;
    });
    gateways_.start_due(program_, options_, children_);
  } catch (const std::exception& error) {
    cannot_follow(error);
  }

  // One that was asked to stop has not died.
  void plan_restarts(Restarts& restarts, const std::vector<Children::Ending>& endings) {
    for (const Children::Ending& ending : endings) {
      const auto id = plant_->process_ids.find(ending.name);
      if (!ending.clean && id != plant_->process_ids.end()) restarts.note_death(id->second, true_now());
    }
    for (const ProcessId id : restarts.take_due(true_now())) {
      if (!plant_->processes[id].removed) to_start_.push_back(id);
    }
  }

  // Only a host of a larger plant can have missed a change. It may have no process left to hear of one.
  bool is_astray() try {
    if (!spans_hosts_) return false;
    const Nanos pause = children_.empty() ? timing::kPauseWhenEmpty : lookout_.pause();
    if (true_now() < last_look_ + std::max(pause, look_interval_)) return false;
    const bool had_joined = lookout_.has_joined();
    const Lookout::Sighting sighting = lookout_.look(*plant_, Lookout::Later::confirmed);
    last_look_ = true_now();
    if (sighting.record.empty()) return false;
    const std::shared_ptr<Plant> edition = read_record(sighting.record, options_.seed);
    if (!sighting.must_move && (had_joined || keeps_a_replica(*plant_, *edition))) {
      keep_edition(options_.dir, *edition);
      return false;
    }
    right_edition_ = edition;
    herald_.trouble("astray",
                    "The plant runs another edition than this host, which starts again on that one.");
    return true;
  } catch (const std::exception& error) {
    cannot_follow(error);
    return false;
  }

  void cannot_follow(const std::exception& error) {
    if (std::exchange(last_failure_, error.what()) != error.what())
      herald_.trouble("behind", fmt::format("Cannot follow the plant's changes: {}", error.what()), {});
  }

  bool follow_successor(const std::string& name) try {
    const std::optional<pid_t> pid = running_successor(options_.dir, name);
    if (!pid) return false;
    children_.adopt(name, *pid, runtime::log_path(options_.dir, name));
    for (json::value& each : listing_) {
      if (each.at("name").as_string() == name) each.as_object()["pid"] = *pid;
    }
    update_listing();
    herald_.news("handed_over", fmt::format("{} has handed over to process {}.", name, *pid),
                 {{"process", name}, {"pid", *pid}});
    return true;
  } catch (const std::exception&) {
    return false;
  }

  std::string url_of(ProcessId id) const { return layout_.url(*plant_, id, credentials_.has_value()); }

  void write_listing() const {
    write_whole(listing_path(options_),
                json::object{{"processes", listing_}, {"spare_cpus", json::value_from(spare_cpus_)}});
  }

  void update_listing() try {
    if (announced_) write_listing();
  } catch (const std::exception& error) {
    cannot_follow(error);
  }

  // Its processes keep each edition in the folder. No failure here may end the plant.
  void follow_edition() try {
    const fs::file_time_type written = fs::last_write_time(edition_path(options_.dir));
    if (std::exchange(edition_seen_, written) == written) return;
    const std::string record = read_kept_edition(options_.dir);
    if (follows(digests_in(record), plant_->edition)) take_up(read_record(record, options_.seed));
  } catch (const std::exception& error) {
    cannot_follow(error);
  }

  void take_up(std::shared_ptr<const Plant> next) {
    const auto before = std::exchange(plant_, std::move(next));
    const Delta processes = delta(before->processes, plant_->processes);
    layout_ = runtime::PortLayout(*plant_, options_.base_port);
    estimate_ = estimate(*plant_, !options_.no_shared_memory, options_.udp_links);
    for (const ProcessId id : processes.removed) {
      const std::string& name = before->processes[id].name;
      // A replica stays for as long as the others need its vote.
      const bool votes = before->processes[id].role == Role::registry;
      children_.dismiss(name, votes ? std::nullopt : std::optional(timing::kTimeToLeave));
      std::erase(to_start_, id);
      listing_.erase(
          std::remove_if(listing_.begin(), listing_.end(),
                         [&](const json::value& each) { return each.at("name").as_string() == name; }),
          listing_.end());
    }
    for (const ProcessId id : processes.added) {
      if (plant_->processes[id].remote || (!host_.empty() && plant_->processes[id].host != host_)) continue;
      children_.dismiss(plant_->processes[id].name, timing::kTimeToLeave);
      to_start_.push_back(id);
    }
    gateways_.follow(*plant_, host_, children_);
    start_added();
    update_listing();
    tell_edition();
  }

  // Returns whether it started any.
  bool start_added() {
    return std::erase_if(to_start_, [&](ProcessId id) {
             if (children_.runs(plant_->processes[id].name)) return false;
             try {
               start(id);
             } catch (const std::exception& error) {
               cannot_follow(error);
             }
             return true;
           }) > 0;
  }

  void tell_edition() const {
    const std::uint32_t edition = plant_->edition.number();
    herald_.news("edition",
                 fmt::format("{} has been changed, and runs edition {} with {} processes here.", plant_->name,
                             edition, listing_.size()),
                 {{"edition", edition}, {"processes", listing_.size()}});
  }

  // A buffer must hold what comes while its process waits for a core.
  void check_buffers() {
    constexpr double kLongWait = 0.02;  // seconds
    const std::string cause = runtime::low_buffer_limit();
    const auto cramped = [&](ProcessId id) {
      double bits = 0;
      for (const Port& port : plant_->processes[id].ports) bits += estimate_.link_bits[port.link];
      return bits / 8 * kLongWait > static_cast<double>(runtime::buffer_limit());
    };
    if (!cause.empty() && std::ranges::any_of(here_, cramped))
      herald_.trouble("buffers", "Media may be lost because " + cause);
  }

  void check_room() {
    const double load = media_load(*plant_, estimate_, here_);
    const std::size_t cpus = runtime::allowed_cpus().size();
    overfull_ = load > static_cast<double>(cpus) &&
                !free_cpu_;  // real-time threads would starve the rest of the host
    if (!cpus_.empty() || !may_fill(load, cpus)) return;
    herald_.trouble(
        "crowded",
        fmt::format("media needs about {:.1f} cores, or twice that on a slow host, and this one has {}. "
                    "{}. Use more hosts or fewer nodes",
                    load, cpus,
                    overfull_ ? "Routers and nodes get no real-time priority, and frames may be late"
                              : "Frames may be late"),
        {{"cores", load}, {"cpus", cpus}});
  }

  void start(ProcessId id) {
    const Process& process = plant_->processes[id];
    std::vector<std::string> argv = argv_of(program_, process, options_);
    if (const auto mib = static_cast<int>(estimate_.memory[id] / (1 << 20)); mib > 0) {
      argv.insert(argv.end(), {"--reserve-mib", std::to_string(mib)});
    }
    if (overfull_ && process.role != Role::registry) argv.emplace_back("--no-real-time");
    if (free_cpu_) argv.insert(argv.end(), {"--free-cpu", std::to_string(*free_cpu_)});
    if (cpus_.contains(id)) argv.insert(argv.end(), {"--cpu", std::to_string(cpus_[id])});
    if (!spare_cpus_.empty())
      argv.insert(argv.end(), {"--spare-cpus", fmt::to_string(fmt::join(spare_cpus_, ","))});
    const fs::path data = runtime::data_path(options_.dir, process.name);
    fs::create_directories(data);
    const pid_t pid = children_.start(process.name, argv, runtime::log_path(options_.dir, process.name));
    json::object entry{{"name", process.name}, {"role", name_of(process.role)},
                       {"pid", pid},           {"argv", json::value_from(argv)},
                       {"url", url_of(id)},    {"data_dir", data.string()}};
    const runtime::PanelPorts ports = layout_.panel_ports(*plant_, id);
    for (const auto& [key, port] :
         {std::pair{"swp08", ports.swp08}, {"videohub", ports.videohub}, {"tally", ports.tally}}) {
      if (port) entry[key] = fmt::format("{}:{}", process.address, *port);
    }
    auto* listed = std::ranges::find_if(
        listing_, [&](const json::value& each) { return each.at("name").as_string() == process.name; });
    (listed != listing_.end() ? *listed : listing_.emplace_back(nullptr)) = std::move(entry);
  }

  // False if asked to stop.
  bool pause(Nanos time) const {
    const timespec timeout = runtime::to_timespec(time);
    return sigtimedwait(&stop_signals_, nullptr, &timeout) < 0;
  }

  void tidy() const {
    for (const ProcessId id : here_) runtime::remove_ring(options_.dir, plant_->processes[id].name);
    std::error_code already_gone;
    std::vector<std::string> added;  // by later editions
    for (const auto& ring : fs::directory_iterator(runtime::ring_path(options_.dir, ""), already_gone))
      added.push_back(ring.path().filename());
    for (const std::string& name : added) runtime::remove_ring(options_.dir, name);
    runtime::remove_shared(runtime::cue_board_path(options_.dir));
    runtime::remove_shared(runtime::load_board_path(options_.dir));
    fs::remove(listing_path(options_), already_gone);
    fs::remove(early_listing_path(options_), already_gone);
  }

  const sigset_t stop_signals_ = block_stop_signals();
  fs::path program_;
  std::shared_ptr<const Plant> plant_;
  PlantOptions options_;
  Herald herald_{options_.json};
  std::string host_;
  bool spans_hosts_ = !host_.empty();
  fs::file_time_type edition_seen_;
  std::string last_failure_;
  bool announced_ = false;
  std::vector<ProcessId> here_;
  bool dials_ = spans_hosts_ && plant_->processes[here_.front()].dials;
  Credentials credentials_;
  Lookout lookout_{*plant_, options_, credentials_};
  Nanos look_interval_ = readiness_interval(*plant_);  // at least
  TrueTime last_look_;
  TrueTime awaits_ports_until_;
  std::shared_ptr<Plant> right_edition_;
  std::vector<std::pair<Children::Ending, TrueTime>> awaiting_successor_;
  std::vector<ProcessId> unheard_;   // of those that it began with: they have yet to answer
  std::vector<ProcessId> to_start_;  // once their forerunners of the same name have gone
  std::optional<Restarts> restarts_;
  runtime::PortLayout layout_;
  Janitor janitor_;
  Children children_;
  Gateways gateways_;
  Estimate estimate_;
  std::map<ProcessId, int> cpus_;
  std::vector<int> spare_cpus_;
  std::optional<int> free_cpu_;
  bool overfull_ = false;
  json::array listing_;
};

// False if asked to stop first, or if it must start again.
bool start_playing(Supervisor& supervisor, const UpNote& note) try {
  supervisor.start(note);
  return supervisor.await_playing();
} catch (const std::exception&) {
  note.on_failed_start();
  throw;
}

}  // namespace

void write_whole(const fs::path& file, const json::value& contents) {
  const fs::path draft = fs::path(file).concat(".new");
  std::ofstream stream(draft);
  runtime::checked(stream << contents << std::endl ? 0 : -1, "cannot write " + draft.string());
  fs::rename(draft, file);
}

int run_up(UpOptions options) {
  // Now, for the link names no file once a later release has taken its place.
  const fs::path program = fs::read_symlink("/proc/self/exe");
  UpNote note(options.plant);
  std::shared_ptr<Plant> plant = note.edition_before_crash(!options.host.empty());
  options.plant.as_kept |= plant != nullptr;
  if (!plant) plant = starting_edition(options.plant, !options.host.empty());
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // for the successors that nodes start
  const auto has_place = [&](const Plant& edition) { return !processes_on(edition, options.host).empty(); };
  std::optional<runtime::Descriptor> folder;
  bool clean = true;
  while (plant && (plant = edition_with_place(plant, options.plant, has_place))) {
    if (!has_place(*plant))
      throw std::invalid_argument(fmt::format("no process of the plant has the host '{}'", options.host));
    if (!folder) folder = occupy_folder(options.plant.dir);
    Supervisor supervisor(program, plant, options);
    if (start_playing(supervisor, note)) {
      supervisor.announce();
      supervisor.watch(options.seconds);
    }
    clean = supervisor.stop();
    plant = supervisor.right_edition();
    clean |= plant != nullptr;
  }
  if (folder) note.on_clean_stop();
  return clean ? 0 : 1;
}

}  // namespace fabric::launch
