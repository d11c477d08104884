// Finds a plant's replicas, and asks whichever answers.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/json/value.hpp>
#include <chrono>
#include <string>
#include <vector>

#include "app/cli/exit.h"
#include "base/time/rate.h"
#include "web/http/client.h"

namespace fabric::cli {

struct ClientOptions {
  std::vector<std::string> urls;
  std::string dir;
  std::string region;             // in place of the one that `dir` means
  bool even_if_starting = false;  // the plant in `dir` need not have played yet
  std::string token_file;
  std::string authority_file;
  double timeout_s = 10;
  bool json = false;
  std::chrono::steady_clock::time_point started = std::chrono::steady_clock::now();  // of the command
};

inline constexpr const char* kRefusedAfterSilence =
    "one attempt got no answer, and a later one was refused: ";

struct Answer {
  int status = 0;
  boost::json::value body;
  bool in_doubt = false;  // an earlier attempt got no verdict, and may yet take effect
};

class Replicas {
 public:
  // From the options, or else FABRIC_URL or FABRIC_DIR. Throws Failure if there are none.
  explicit Replicas(const ClientOptions& options);

  // Sends the same request to each replica in turn until one gives a verdict or time runs out, and then
  // returns the last answer. Throws Failure if there was none, or if it is {"error"}.
  Answer ask(const std::string& method, const std::string& target, const std::string& body = "");

  // From now on, a change that one replica is slow to answer is sent to the next as well.
  void hurry() { hurried_ = true; }

  // The same for a look-up or cancel, for which any replica's answer is the whole truth.
  void seek() { hurried_ = seeking_ = true; }

  // For what must not be repeated: asks the first replica, once.
  boost::json::value ask_once(const std::string& method, const std::string& target, const std::string& body);

  std::vector<std::string> urls() const;
  bool span_regions() const;
  bool keep_to_own_region() const;  // as for a region's folder
  void turn_to(const std::string& region) { region_ = region; }
  bool have_changed(const ClientOptions& options) const;  // `plant.json` lists others by now

  // Tries until time runs out, and prefers a replica that has a quorum. `confirmed` says whether it had.
  struct Reading {
    boost::json::value body;
    bool confirmed = false;
    std::chrono::steady_clock::time_point asked;  // of the replica that answered
  };
  Reading read(const std::string& target, Exit if_absent = Exit::error);

  // The plant's time when the command started. A time that the operator gives counts from then, however
  // long a file takes to read or the replicas to answer.
  struct Start {
    PlantTime time;
    Rate house_rate;
  };
  Start start();

  // Throws Failure if no replica has a quorum.
  boost::json::value read_confirmed(const std::string& target, Exit if_absent = Exit::error);

  // Listens to one replica's stream until `on_body` says to stop, and turns to the next replica. Returns what
  // went wrong, if it ended for any other reason. A replica whose stream broke off is tried once more first,
  // as it alone can resume it.
  std::string follow(const std::string& target, const http::OnBody& on_body);

 private:
  struct Replica {
    std::string url;
    http::Client client;
    std::string problem;  // the last
    bool broke_off = false;
  };

  using Awaited = std::shared_ptr<std::optional<http::Result>>;

  Awaited begin(std::size_t replica, web::Request request, std::chrono::milliseconds timeout,
                http::OnBody on_body = {});
  http::Result finish(const Awaited& awaited);
  http::Result attempt_in_time(web::Request request, std::chrono::milliseconds timeout,
                               std::chrono::steady_clock::time_point deadline, bool& in_doubt);
  http::Result fetch(web::Request request, std::chrono::milliseconds silence,
                     std::chrono::steady_clock::time_point deadline);
  http::Result attempt(web::Request request, std::chrono::milliseconds timeout);
  std::optional<web::Response> ask_all(const web::Request& request,
                                       std::chrono::steady_clock::time_point deadline, bool& in_doubt);
  http::Result attempt_two(const web::Request& request, std::chrono::milliseconds timeout, bool& in_doubt);
  std::optional<Reading> read_round(const std::string& target, std::chrono::steady_clock::time_point deadline,
                                    Exit if_absent, bool& reached);
  boost::json::value body_of(const web::Response& response) const;
  Answer verdict_in(const web::Response& response, bool in_doubt) const;
  void pass_on() { current_ = (current_ + 1) % replicas_.size(); }
  std::string problems() const;

  std::vector<std::string> given_;
  std::string region_;  // as Fabric-Region, unless it is empty
  boost::asio::io_context context_;
  std::vector<Replica> replicas_;
  std::size_t current_ = 0;
  std::chrono::milliseconds timeout_;
  std::chrono::steady_clock::time_point started_;
  std::optional<PlantTime> plant_started_;  // the same instant, once a replica has told the time
  bool hurried_ = false;
  bool seeking_ = false;
};

// For one segment of a path, or one value in a query.
std::string percent_encoded(std::string_view text);

}  // namespace fabric::cli
