#include "app/launch/logging.h"

#include <fmt/chrono.h>
#include <spdlog/formatter.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <csignal>
#include <mutex>

#include "app/launch/line_queue.h"
#include "base/io/lending_mutex.h"
#include "base/io/printable.h"

namespace fabric::launch {
namespace {

using std::chrono::system_clock;

std::string utc(system_clock::time_point time) {
  const auto ms = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
}

std::string_view view(spdlog::string_view_t text) { return {text.data(), text.size()}; }

// The usual lines, made safe for the terminal on which someone will read the log.
class PlainLines final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    spdlog::memory_buf_t line;
    usual_.format(entry, line);
    out.append(printable({line.data(), line.size()}));
  }

  std::unique_ptr<spdlog::formatter> clone() const override { return std::make_unique<PlainLines>(); }

 private:
  spdlog::pattern_formatter usual_;
};

class JsonLines final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    const boost::json::object line{{"time", utc(entry.time)},
                                   {"level", view(spdlog::level::to_string_view(entry.level))},
                                   {"process", view(entry.logger_name)},
                                   {"message", view(entry.payload)}};
    out.append(printable_json(serialize(line)) + '\n');
  }

  std::unique_ptr<spdlog::formatter> clone() const override { return std::make_unique<JsonLines>(); }
};

std::unique_ptr<spdlog::formatter> formatter_for(bool json) {
  if (json) return std::make_unique<JsonLines>();
  return std::make_unique<PlainLines>();
}

std::string line_of(spdlog::formatter& formatter, const spdlog::details::log_msg& entry) {
  spdlog::memory_buf_t line;
  formatter.format(entry, line);
  return fmt::to_string(line);
}

std::string dropped_lines(std::uint64_t count) {
  return fmt::format("{} lines were dropped, as they could not be written in time", count);
}

class QueuedSink final : public spdlog::sinks::sink {
 public:
  QueuedSink(const std::string& process, bool json)
      : formatter_(formatter_for(json)), queue_(STDERR_FILENO, [process, json](std::uint64_t count) {
          return line_of(*formatter_for(json), {process, spdlog::level::warn, dropped_lines(count)});
        }) {}

  void log(const spdlog::details::log_msg& entry) override {
    const std::lock_guard lock(mutex_);
    queue_.add(line_of(*formatter_, entry));
  }

  void flush() override { queue_.flush(); }
  void set_pattern(const std::string&) override {}
  void set_formatter(std::unique_ptr<spdlog::formatter>) override {}

 private:
  LendingMutex mutex_;
  std::unique_ptr<spdlog::formatter> formatter_;
  LineQueue queue_;
};

std::atomic<QueuedSink*> sink_to_flush = nullptr;
struct sigaction former_actions[NSIG];

void flush_and_die(int signal, siginfo_t* cause, void*) {
  if (QueuedSink* sink = sink_to_flush) sink->flush();
  sigaction(signal, &former_actions[signal], nullptr);
  if (cause->si_code <= 0) raise(signal);  // a fault comes again by itself
}

std::string event_line(std::string_view event, const std::string& message, boost::json::object details) {
  details.insert({{"time", utc(system_clock::now())}, {"event", event}, {"message", message}});
  return printable_json(serialize(details)) + '\n';
}

// `up` must go on starting and stopping processes though nobody reads what it says.
template <int kDescriptor>
void tell(bool json, const std::string& line) {
  static LineQueue queue(kDescriptor, [json](std::uint64_t count) {
    return json ? event_line("dropped", dropped_lines(count), {}) : dropped_lines(count) + '\n';
  });
  queue.add(line);
  queue.flush();
}

}  // namespace

void start_command_log() {
  const auto logger = spdlog::stderr_logger_mt("command");
  logger->set_formatter(formatter_for(false));
  spdlog::set_default_logger(logger);
}

ProcessLog::ProcessLog(const std::string& process, bool json) {
  const auto sink = std::make_shared<QueuedSink>(process, json);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(process, sink));
  sink_to_flush = sink.get();
  struct sigaction action {};
  action.sa_sigaction = flush_and_die;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int fatal : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV})
    sigaction(fatal, &action, &former_actions[fatal]);
}

ProcessLog::~ProcessLog() { sink_to_flush.exchange(nullptr)->flush(); }

void Herald::news(std::string_view event, const std::string& message, boost::json::object details) const {
  tell<STDOUT_FILENO>(json_,
                      json_ ? event_line(event, message, std::move(details)) : printable(message) + '\n');
}

void Herald::trouble(std::string_view event, const std::string& message, boost::json::object details) const {
  if (json_) return news(event, message, std::move(details));
  tell<STDERR_FILENO>(false, printable(message) + '\n');
}

}  // namespace fabric::launch
