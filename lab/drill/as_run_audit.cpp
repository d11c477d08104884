#include "lab/drill/as_run_audit.h"

#include <spdlog/spdlog.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "host/faults/json_fields.h"
#include "lab/drill/steps.h"
#include "lab/judge/as_run_log.h"

namespace fabric::lab {
namespace {

constexpr std::size_t kMostLinesRead = 100'000;
constexpr Nanos kTimeToReport = 500ms;
constexpr Nanos kTimeToAgree = 30s;  // a replica that has long been back asks one other every 10 s

class LogReader {
 public:
  LogReader(const Plant& plant, Harness& harness) : plant_(plant), harness_(harness) {}

  bool find_replicas() {
    for (const ProcessId replica : plant_.replicas) {
      const auto clock = get(replica, "/api/v1/plant", false);
      if (!clock || !get(replica, "/api/v1/as-run?limit=1")) continue;
      if (until_.empty()) until_ = parse_json(*clock).at("time").as_string();
      replicas_.push_back(replica);
    }
    return !replicas_.empty();
  }

  // Those that the drill has left with a quorum.
  const std::vector<ProcessId>& replicas() const { return replicas_; }

  LogAsRead read(ProcessId replica, const std::string& query = "") {
    const auto reply = get(
        replica, fmt::format("/api/v1/as-run?all=true&limit={}&until={}{}", kMostLinesRead, until_, query));
    const std::string& name = plant_.processes[replica].name;
    spdlog::debug("the as-run log of {}: {}", name, reply.value_or(""));
    return reply ? LogAsRead::read(name, *reply) : LogAsRead{name, {}, {{0ns, Nanos::max()}}};
  }

  // What `fault` still says once it has had time to say nothing.
  std::string await(const std::function<std::string()>& fault) {
    for (const TrueTime deadline = harness_.now() + kTimeToAgree;;) {
      harness_.run_until(harness_.now() + kTimeToReport);
      if (std::string found = fault(); found.empty() || harness_.now() >= deadline) return found;
    }
  }

 private:
  std::optional<std::string> get(ProcessId replica, const std::string& target, bool confirmed = true) {
    auto reply = await_reply(harness_, replica, {"GET", target});
    if (!reply || reply->status != 200 || (confirmed && reply->headers["fabric-confirmed"] != "true"))
      return std::nullopt;
    return std::move(reply->body);
  }

  const Plant& plant_;
  Harness& harness_;
  std::vector<ProcessId> replicas_;
  std::string until_;
};

std::string lack_in(LogAsRead one, LogAsRead other) {
  std::ranges::sort(one.lines);
  std::ranges::sort(other.lines);
  std::vector<LogAsRead::Line> lacking;
  std::ranges::set_difference(other.lines, one.lines, std::back_inserter(lacking));
  if (!lacking.empty())
    return fmt::format("{} lacks {}, which {} has", one.replica, describe(lacking.front()), other.replica);
  for (const LogAsRead::Gap& gap : one.gaps) {
    if (std::ranges::count(other.gaps, gap) == 0)
      return fmt::format("{} has a gap from {} until {} ns, unlike {}", one.replica, gap.first.count(),
                         gap.second.count(), other.replica);
  }
  return {};
}

std::string difference(const LogAsRead& first, const LogAsRead& second) {
  const std::string lack = lack_in(first, second);
  return lack.empty() ? lack_in(second, first) : lack;
}

}  // namespace

std::vector<Violation> audit_as_run(const Plant& plant, Harness& harness, Judge& judge, TrueTime end,
                                    bool wipe) {
  const TrueTime until = end - kTimeToReport;
  LogReader reader(plant, harness);
  std::vector<Violation> violations;
  const auto check = [&](const char* kind, const std::function<std::string()>& fault) {
    if (const std::string what = reader.await(fault); !what.empty())
      violations.push_back({"P1", kind, "the as-run log", 0, what});
  };
  if (!reader.find_replicas()) {
    for (const ProcessId replica : plant.replicas) harness.start(replica);  // if the drill has left it dead
    check("log_unread", [&] { return reader.find_replicas() ? "" : "no replica with a quorum gave it"; });
  }
  if (!violations.empty()) return violations;
  LogAsRead log;
  check("logs_differ", [&] {
    log = reader.read(reader.replicas().front());
    std::string what;
    for (const ProcessId replica : std::span(reader.replicas()).subspan(1)) {
      if (what.empty()) what = difference(log, reader.read(replica));
    }
    if (!what.empty() || log.lines.empty() || log.lines.size() >= kMostLinesRead) return what;
    LogAsRead part = log;
    const std::string& name = log.lines.back().destination;
    std::erase_if(part.lines, [&](const LogAsRead::Line& line) { return line.destination != name; });
    return difference(
        part, reader.read(reader.replicas().back(),
                          "&destination=" + boost::urls::encode(name, boost::urls::unreserved_chars)));
  });
  std::ranges::move(judge.audit(log, until), std::back_inserter(violations));
  if (wipe && violations.empty() && reader.replicas().size() == plant.replicas.size() &&
      plant.replicas.size() >= 3) {
    const ProcessId wiped = reader.replicas().back();
    harness.kill(wiped, true);
    harness.change_disk(wiped, DiskChange::empty);
    harness.start(wiped);
    check("log_not_copied",
          [&] { return difference(reader.read(reader.replicas().front()), reader.read(wiped)); });
  }
  return violations;
}

}  // namespace fabric::lab
