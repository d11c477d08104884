#include "app/cli/replicas.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <thread>

#include "app/cli/exit.h"
#include "app/cli/files.h"
#include "app/cli/print.h"
#include "host/security/credentials.h"
#include "plant/units.h"
#include "web/api/json_text.h"

namespace fabric::cli {
namespace {

using std::chrono::milliseconds;
using Steady = std::chrono::steady_clock;

// A working replica answers well within this. One that does not is given longer on each later round.
constexpr milliseconds kFirstPatience{1'000};
constexpr milliseconds kLastPatience{4'000};
constexpr milliseconds kPause{50};

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::vector<std::string> urls_in(const std::filesystem::path& dir) {
  const std::filesystem::path file = dir / "plant.json";
  if (!std::filesystem::exists(file)) {
    throw Failure(Exit::unreachable,
                  file.string() + " does not exist; `fabric up` writes it once the plant plays");
  }
  const std::string text = read_file(file);
  std::vector<std::string> urls;
  try {
    const boost::json::value plant = api::parse_json(text);
    for (const auto& process : plant.at("processes").as_array()) {
      if (text_of(process, "role") == "registry") urls.push_back(text_of(process, "url"));
    }
  } catch (const std::exception&) {
    throw Failure(Exit::error, file.string() + " is not as `fabric up` writes it");
  }
  return urls;
}

std::vector<std::string> find_urls(const ClientOptions& options) {
  if (!options.urls.empty()) return options.urls;
  if (!options.dir.empty()) return urls_in(options.dir);
  if (const std::string list = environment("FABRIC_URL"); !list.empty()) {
    const auto urls = split(list, ',');
    return {urls.begin(), urls.end()};
  }
  if (const std::string dir = environment("FABRIC_DIR"); !dir.empty()) return urls_in(dir);
  throw Failure(Exit::usage,
                "say where the plant is, with --dir DIR or --url URL, or in FABRIC_DIR or FABRIC_URL");
}

// A token is never an argument, which every user of the machine could read.
http::Access find_access(const ClientOptions& options) {
  return {
      .authority_file = options.authority_file.empty() ? environment("FABRIC_CA") : options.authority_file,
      .token = options.token_file.empty() ? environment("FABRIC_TOKEN")
                                          : security::read_secret(options.token_file)};
}

boost::json::value unless_error(boost::json::value body, int status) {
  if (!body.is_object() || !body.get_object().contains("error")) return body;
  throw Failure(status >= 500 ? Exit::unreachable : Exit::error, text_of(body, "error"));
}

}  // namespace

Replicas::Replicas(const ClientOptions& options)
    : timeout_(static_cast<std::int64_t>(options.timeout_s * 1000)) {
  const http::Access access = find_access(options);
  for (const std::string& given : find_urls(options)) {
    const std::string url = given.find("://") == std::string::npos ? "http://" + given : given;
    replicas_.push_back({url, std::make_unique<http::BlockingClient>(url, access), "not tried in time"});
  }
  if (replicas_.empty()) throw Failure(Exit::unreachable, "plant.json lists no replica; name one with --url");
}

http::Result Replicas::attempt(web::Request request, milliseconds timeout) {
  if (const std::string user = environment("USER"); !user.empty()) request.headers["from"] = user;
  Replica& replica = replicas_[current_];
  http::Result result = replica.client->send(std::move(request), timeout);
  if (result.response) learn_time_zone(result.response->headers["fabric-time-zone"]);
  replica.problem = result.response ? fmt::format("status {}", result.response->status) : result.error;
  return result;
}

boost::json::value Replicas::body_of(const web::Response& response) const {
  try {
    return api::parse_json(response.body);
  } catch (const std::exception&) {
    throw Failure(Exit::error, replicas_[current_].url + " is not a replica: its answer is not JSON");
  }
}

// An error promises that nothing has changed, which only the replica that gave it can know.
Answer Replicas::verdict_in(const web::Response& response, bool in_doubt) const try {
  return {response.status, unless_error(body_of(response), response.status), in_doubt};
} catch (const Failure& failure) {
  if (!in_doubt) throw;
  throw Failure(Exit::unknown, kRefusedAfterSilence + std::string(failure.what()));
}

Answer Replicas::ask(const std::string& method, const std::string& target, const std::string& body) {
  const auto deadline = Steady::now() + timeout_;
  const auto left = [&] { return std::chrono::ceil<milliseconds>(deadline - Steady::now()); };
  std::optional<Answer> last;
  bool in_doubt = false;
  bool reached = true;
  // A round in which no replica even takes the connection means that the plant is down.
  for (int round = 1; reached && left().count() > 0; ++round) {
    reached = false;
    for (std::size_t tried = 0; tried < replicas_.size() && left().count() > 0; ++tried, pass_on()) {
      const http::Result result =
          attempt({method, target, body}, std::min({left(), round * kFirstPatience, kLastPatience}));
      const int status = result.response ? result.response->status : 0;
      const bool turned_away = status == 429 || status == 503;
      if (result.response && status < 500 && !turned_away) return verdict_in(*result.response, in_doubt);
      reached |= result.sent;
      in_doubt |= result.sent && !turned_away && method != "GET";
      if (!result.response) continue;
      boost::json::error_code not_json;  // as from a proxy
      boost::json::value answer = boost::json::parse(result.response->body, not_json);
      if (answer.is_object() && answer.get_object().contains("outcome"))
        last = Answer{status, std::move(answer)};
    }
    if (reached) std::this_thread::sleep_for(kPause);
  }
  if (!last) throw Failure(in_doubt ? Exit::unknown : Exit::unreachable, problems());
  last->in_doubt = in_doubt;
  return std::move(*last);
}

boost::json::value Replicas::ask_once(const std::string& method, const std::string& target,
                                      const std::string& body) {
  const http::Result result = attempt({method, target, body}, timeout_);
  if (!result.response) throw Failure(result.sent ? Exit::unknown : Exit::unreachable, problems());
  return unless_error(body_of(*result.response), result.response->status);
}

std::vector<std::string> Replicas::urls() const {
  std::vector<std::string> list;
  std::ranges::transform(replicas_, std::back_inserter(list), &Replica::url);
  return list;
}

Replicas::Reading Replicas::read(const std::string& target) {
  std::optional<Reading> unconfirmed;
  for (std::size_t tried = 0; tried < replicas_.size(); ++tried, pass_on()) {
    http::Result result = attempt({"GET", target}, std::min(timeout_, kLastPatience));
    if (!result.response || result.response->status >= 500) continue;
    Reading reading{unless_error(body_of(*result.response), result.response->status),
                    result.response->headers["fabric-confirmed"] == "true"};
    if (reading.confirmed) return reading;
    unconfirmed = std::move(reading);
  }
  if (!unconfirmed) throw Failure(Exit::unreachable, problems());
  return std::move(*unconfirmed);
}

boost::json::value Replicas::read_confirmed(const std::string& target) {
  Reading reading = read(target);
  if (!reading.confirmed)
    throw Failure(Exit::unreachable, "no replica has a quorum, so what they hold may be out of date");
  return std::move(reading.body);
}

std::string Replicas::follow(const std::string& target, const http::OnBody& on_body) {
  Replica& replica = replicas_[current_];
  bool listening = true;
  bool heard = false;
  const http::Result result = replica.client->send({"GET", target}, timeout_, [&](std::string_view bytes) {
    heard = true;
    return listening = on_body(bytes);
  });
  if (!heard || !listening || replica.broke_off) pass_on();
  replica.broke_off = heard && listening && !replica.broke_off;
  if (!listening) return {};
  if (!result.response) return replica.url + ": " + result.error;
  return replica.url + (result.response->status == 200 ? " ended its events" : ": " + result.response->body);
}

std::string Replicas::problems() const {
  std::string text = "no replica answered";
  for (const Replica& replica : replicas_) text += fmt::format("\n  {}: {}", replica.url, replica.problem);
  return text;
}

std::string percent_encoded(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace fabric::cli
