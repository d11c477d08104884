#include "app/launch/logging.h"

#include <fmt/chrono.h>
#include <spdlog/formatter.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <iostream>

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

}  // namespace

void start_log(const std::string& process, bool json) {
  const auto logger = spdlog::stderr_logger_mt(process);
  if (json) {
    logger->set_formatter(std::make_unique<JsonLines>());
  } else {
    logger->set_formatter(std::make_unique<PlainLines>());
  }
  spdlog::set_default_logger(logger);
}

void Herald::news(std::string_view event, const std::string& message, boost::json::object details) const {
  details.insert({{"time", utc(system_clock::now())}, {"event", event}, {"message", message}});
  std::cout << (json_ ? printable_json(serialize(details)) : printable(message)) << std::endl;
}

void Herald::trouble(std::string_view event, const std::string& message, boost::json::object details) const {
  if (json_) return news(event, message, std::move(details));
  std::cerr << printable(message) << '\n';
}

}  // namespace fabric::launch
