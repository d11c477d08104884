#include "app/launch/logging.h"

#include <fmt/chrono.h>
#include <spdlog/formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <iostream>

namespace fabric::launch {
namespace {

using std::chrono::system_clock;

std::string utc(system_clock::time_point time) {
  const auto ms = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
}

class JsonLines final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    const auto view = [](spdlog::string_view_t text) { return std::string_view(text.data(), text.size()); };
    const boost::json::object line{{"time", utc(entry.time)},
                                   {"level", view(spdlog::level::to_string_view(entry.level))},
                                   {"process", view(entry.logger_name)},
                                   {"message", view(entry.payload)}};
    out.append(serialize(line) + '\n');
  }

  std::unique_ptr<spdlog::formatter> clone() const override { return std::make_unique<JsonLines>(); }
};

}  // namespace

void start_log(const std::string& process, bool json) {
  const auto logger = spdlog::stderr_logger_mt(process);
  if (json) logger->set_formatter(std::make_unique<JsonLines>());
  spdlog::set_default_logger(logger);
}

void Herald::news(std::string_view event, const std::string& message, boost::json::object details) const {
  details.insert({{"time", utc(system_clock::now())}, {"event", event}, {"message", message}});
  std::cout << (json_ ? serialize(details) : message) << std::endl;
}

void Herald::trouble(std::string_view event, const std::string& message, boost::json::object details) const {
  if (json_) return news(event, message, std::move(details));
  std::cerr << message << '\n';
}

}  // namespace fabric::launch
