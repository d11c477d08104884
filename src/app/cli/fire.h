// Sends a salvo, and says how it went.
#pragma once

#include <optional>

#include "app/cli/exit.h"
#include "app/cli/replicas.h"

namespace fabric::cli {

// Each overrides what the salvo itself says.
struct FireOptions {
  ClientOptions client;
  std::string id;
  std::optional<std::int64_t> frame;
  std::optional<double> delay_s;
  std::string timecode;
  std::string at;
  std::string require;
  bool force = false;
  bool dry_run = false;
  bool override_locks = false;
  std::vector<std::string> denied;  // the keys of those that were given as false, which overrules a file
};

std::size_t bytes_to_send(const boost::json::object& salvo);  // at most

// `rows` are the routes' places in their sheet, if they came from one.
Exit fire(boost::json::object salvo, const FireOptions& options, const std::vector<std::size_t>& rows = {});

// The same for any request that is answered as a salvo is.
Exit send_change(const std::string& method, std::string target, boost::json::object salvo,
                 const FireOptions& options, const std::vector<std::size_t>& rows = {});

Answer ask_change(Replicas& replicas, const std::string& method, std::string target,
                  boost::json::object salvo, const FireOptions& options);

struct SalvoFile {
  boost::json::object salvo;
  std::vector<std::size_t> rows;
};

// A sheet, a JSON request or a JSON list of routes.
SalvoFile read_salvo_file(const std::string& file, const ClientOptions& client);

// Prints a salvo as the API gives it, and returns the exit code that it deserves.
Exit report_salvo(Answer answer, bool json, const std::vector<std::size_t>& rows = {});

}  // namespace fabric::cli
