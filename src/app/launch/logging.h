// What `up` and a process say about themselves, for people or as one JSON object a line.
#pragma once

#include <boost/json/object.hpp>
#include <string>

namespace fabric::launch {

// Sends a command's log to standard error.
void start_command_log();

// The same for a plant's process, none of whose threads may wait for the reader. What is still queued is
// written when this ends, or the process crashes. Make only one.
class ProcessLog {
 public:
  ProcessLog(const std::string& process, bool json);
  ProcessLog(const ProcessLog&) = delete;
  ProcessLog& operator=(const ProcessLog&) = delete;
  ~ProcessLog();
};

// Events go to standard output as JSON. As text, trouble goes to standard error.
class Herald {
 public:
  explicit Herald(bool json) : json_(json) {}

  void news(std::string_view event, const std::string& message, boost::json::object details = {}) const;
  void trouble(std::string_view event, const std::string& message, boost::json::object details = {}) const;

 private:
  bool json_;
};

}  // namespace fabric::launch
