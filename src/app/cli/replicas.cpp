#include "app/cli/replicas.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <iostream>
#include <thread>

#include "app/cli/exit.h"
#include "app/cli/files.h"
#include "app/cli/print.h"
#include "control/hedging.h"
#include "control/salvo.h"
#include "host/runtime/true_clock.h"
#include "host/security/credentials.h"
#include "plant/units.h"
#include "web/api/field.h"
#include "web/api/json_text.h"
#include "web/regions/envoy.h"

namespace fabric::cli {
namespace {

using std::chrono::milliseconds;
using Steady = std::chrono::steady_clock;

// A working replica answers well within this. One that does not is given longer on each later round.
constexpr milliseconds kFirstPatience{1'000};
constexpr milliseconds kLastPatience{4'000};
constexpr milliseconds kPause{50};

// For a look-up or cancel, of which a replica says nothing meanwhile. Asking too soon costs only a request.
constexpr milliseconds kSeekingPatience{60};

// A read is cheap to repeat, but the list of a big plant takes a working replica this long.
constexpr milliseconds kReadPatience{300};

// Null if it is not JSON, as from a proxy, or is cut short.
boost::json::value json_in(const web::Response& response) {
  boost::json::error_code not_json;
  return boost::json::parse(response.body, not_json);
}

bool has_outcome(const boost::json::value& body) {
  return body.is_object() && body.get_object().contains("outcome");
}

// What a replica said had gone wrong, if anything.
std::string own_error_in(const http::Result& result) {
  if (!result.response || !result.response->headers.contains(web::kOwnError)) return {};
  const boost::json::value body = json_in(*result.response);
  return body.is_object() ? text_of(body, "error") : "";
}

// It was done, but a disk did not take it. Asking again would only do it again.
void fail_if_not_kept(const http::Result& result) {
  if (!result.response || result.response->status != 507) return;
  if (const std::string cause = own_error_in(result); !cause.empty()) throw Failure(Exit::unknown, cause);
}

bool says_try_again(const web::Response& response) {
  return response.status == 429 || response.status == 503;
}

// Only a replica can know that it did nothing. A proxy may have passed the request on.
bool is_turned_away(const http::Result& result) {
  return result.response && says_try_again(*result.response) &&
         (result.response->headers.contains(web::kOwnError) || has_outcome(json_in(*result.response)));
}

bool is_verdict(const http::Result& result) {
  if (!result.response || result.response->status >= 500 || says_try_again(*result.response)) return false;
  const web::Response& response = *result.response;
  if (response.status < 300) return !json_in(response).is_null();
  constexpr int kTimeouts[] = {408, 499};
  return response.headers.contains(web::kOwnError) || std::ranges::count(kTimeouts, response.status) == 0;
}

bool may_act(const http::Result& result) {
  return result.sent && !is_verdict(result) && !is_turned_away(result);
}

// The plant's time, if a replica has refused a change for when it was sent.
std::optional<PlantTime> time_in_refusal(const http::Result& result) {
  const boost::json::value body = is_turned_away(result) ? json_in(*result.response) : nullptr;
  if (!has_outcome(body) || text_of(body, "reason") != kNotSentJustNow) return std::nullopt;
  return PlantTime{Nanos{api::read_time_ns("asked", text_of(body, "asked"))}};
}

bool is_acceptance(const std::optional<http::Result>& result) {
  if (!result || !result->response || result->response->status >= 300) return false;
  const boost::json::value body = json_in(*result->response);
  return body.is_object() && text_of(body, "outcome") == "accepted";
}

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::vector<std::string> urls_in(const std::filesystem::path& dir, bool even_if_starting) {
  std::filesystem::path file = dir / "plant.json";
  if (even_if_starting && !exists(file) && exists(dir / "starting.json")) file = dir / "starting.json";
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
  if (!options.dir.empty()) return urls_in(options.dir, options.even_if_starting);
  if (const char* list = std::getenv("FABRIC_URL")) {
    // FABRIC_DIR may name another plant than was meant.
    if (*list == '\0') throw Failure(Exit::usage, "FABRIC_URL is empty; give it an address, or unset it");
    const auto urls = split(list, ',');
    return {urls.begin(), urls.end()};
  }
  if (const std::string dir = environment("FABRIC_DIR"); !dir.empty())
    return urls_in(dir, options.even_if_starting);
  throw Failure(Exit::usage,
                "say where the plant is, with --dir DIR or --url URL, or in FABRIC_DIR or FABRIC_URL");
}

// A plant's folder lists the replicas of several registries, so none may answer for its own region alone.
// A region's folder means that region. An undivided plant ignores it.
std::string region_meant(const ClientOptions& options) {
  if (!options.region.empty()) return options.region;
  const bool by_dir = options.urls.empty() && (!options.dir.empty() || std::getenv("FABRIC_URL") == nullptr);
  const std::filesystem::path dir =
      options.dir.empty() ? environment("FABRIC_DIR") : std::string(options.dir);
  if (!by_dir || !exists(dir / "plant.json")) return {};
  boost::json::error_code error;
  const boost::json::value plant = boost::json::parse(read_file(dir / "plant.json"), error);
  return plant.find_pointer("/processes/0/region", error) != nullptr ? regions::kEveryRegion
                                                                     : regions::kOwnRegion;
}

// A token is never an argument, which every user of the machine could read.
http::Access find_access(const ClientOptions& options) {
  return {
      .authority_file = options.authority_file.empty() ? environment("FABRIC_CA") : options.authority_file,
      .token = options.token_file.empty() ? environment("FABRIC_TOKEN")
                                          : security::read_secret(options.token_file),
      .time_sent = [] { return std::to_string(runtime::true_now().time_since_epoch().count()); }};
}

boost::json::value unless_error(boost::json::value body, int status, Exit if_absent = Exit::error) {
  if (!body.is_object() || !body.get_object().contains("error")) return body;
  throw Failure(status >= 500   ? Exit::unreachable
                : status == 404 ? if_absent
                                : Exit::error,
                text_of(body, "error"));
}

}  // namespace

Replicas::Replicas(const ClientOptions& options)
    : given_(find_urls(options)),
      region_(region_meant(options)),
      timeout_(static_cast<std::int64_t>(options.timeout_s * 1000)),
      started_(options.started) {
  const http::Access access = find_access(options);
  for (const std::string& given : given_) {
    const std::string url = given.find("://") == std::string::npos ? "http://" + given : given;
    http::check_address(url);
    replicas_.push_back({url, http::Client(context_, url, access), "not tried in time"});
  }
  if (replicas_.empty()) throw Failure(Exit::unreachable, "plant.json lists no replica; name one with --url");
}

bool Replicas::span_regions() const { return region_ == regions::kEveryRegion; }

bool Replicas::keep_to_own_region() const { return region_ == regions::kOwnRegion; }

bool Replicas::have_changed(const ClientOptions& options) const try {
  const std::vector<std::string> now = find_urls(options);
  return !now.empty() && now != given_;
} catch (const std::exception&) {
  return false;  // the plant is stopped
}

Replicas::Awaited Replicas::begin(std::size_t replica, web::Request request, milliseconds timeout,
                                  http::OnBody on_body) {
  if (const std::string user = environment("USER"); !user.empty()) request.headers["from"] = user;
  if (!region_.empty()) request.headers[regions::kRegionHeader] = region_;
  auto awaited = std::make_shared<Awaited::element_type>();
  const auto done = [awaited, &problem = replicas_[replica].problem](http::Result result) {
    if (result.response) learn_time_zone(result.response->headers["fabric-time-zone"]);
    problem = result.response ? fmt::format("status {}", result.response->status) : result.error;
    if (result.response && result.response->status < 300) problem += ", but not a replica's whole answer";
    if (const std::string cause = own_error_in(result); !cause.empty()) problem += ": " + cause;
    *awaited = std::move(result);
  };
  context_.restart();
  replicas_[replica].client.send(std::move(request), done, timeout, std::move(on_body));
  return awaited;
}

http::Result Replicas::finish(const Awaited& awaited) {
  while (!*awaited) context_.run_one();
  return std::move(**awaited);
}

// It does not hang up before `deadline` on a reply that is still coming, as a backup may be over a slow link.
http::Result Replicas::fetch(web::Request request, milliseconds silence, Steady::time_point deadline) {
  std::string body;
  http::Result result = finish(begin(current_, std::move(request), silence, [&](std::string_view bytes) {
    body += bytes;
    return Steady::now() < deadline;
  }));
  if (result.response) result.response->body.insert(0, body);
  return result;
}

http::Result Replicas::attempt(web::Request request, milliseconds timeout) {
  return finish(begin(current_, std::move(request), timeout));
}

// An id acts once, so an acceptance from either replica is the whole truth. Any other answer needs both.
http::Result Replicas::attempt_two(const web::Request& request, milliseconds timeout, bool& in_doubt) {
  const auto sent = Steady::now();
  const auto slow_at = std::make_shared<Steady::time_point>(sent + hedging::kSilence);
  web::Request followed = request;
  followed.on_queued = [sent, slow_at] { *slow_at = sent + hedging::next_ask(Steady::now() - sent); };
  const Awaited first = begin(current_, std::move(followed), timeout);
  while (!*first && Steady::now() < *slow_at) context_.run_one_until(Steady::time_point(*slow_at));
  const auto left = std::chrono::floor<milliseconds>(sent + timeout - Steady::now());
  if (*first || left <= 0ms) return finish(first);

  const Awaited second = begin((current_ + 1) % replicas_.size(), request, left);
  while (!is_acceptance(*first) && !is_acceptance(*second) && !(*first && *second)) context_.run_one();
  if (is_acceptance(*first)) return finish(first);
  if (is_acceptance(*second)) {
    pass_on();
    return finish(second);
  }
  in_doubt |= may_act(**second);
  return finish(first);
}

// A proxy or a network could deliver a change after this command has given up on it. Asking for the plant's
// time first would slow every take, so it goes by this host's own until a refusal tells it better.
http::Result Replicas::attempt_in_time(web::Request request, milliseconds timeout,
                                       Steady::time_point deadline, bool& in_doubt) {
  const auto send = [&] {
    return hurried_ && replicas_.size() > 1 ? attempt_two(request, timeout, in_doubt)
                                            : attempt(request, timeout);
  };
  if (request.method == "GET") return fetch(request, timeout, deadline);
  if (!plant_started_) {
    request.headers["fabric-sent"] = "";  // filled in once it is connected
    http::Result result = send();
    const std::optional<PlantTime> time = time_in_refusal(result);
    if (!time) return result;
    plant_started_ = *time - (Steady::now() - started_);
    request.headers.erase("fabric-sent");
  }
  // A drain or a change to the plant may take seconds to judge.
  if (hurried_) deadline = std::min(deadline, Steady::now() + std::max<Nanos>(timeout, timing::kRequestLife));
  request.headers["fabric-deadline"] = std::to_string(epoch_ns(*plant_started_ + (deadline - started_)));
  return send();
}

boost::json::value Replicas::body_of(const web::Response& response) const {
  try {
    return api::parse_description(response.body);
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

// Asks the next as well whenever one is slow, and hangs up on none, since each new try starts its wait again.
std::optional<web::Response> Replicas::ask_all(const web::Request& request, Steady::time_point deadline,
                                               bool& in_doubt) {
  std::vector<Awaited> asked;
  const auto is_open = [](const Awaited& each) { return !*each; };
  for (auto next_at = Steady::now();;) {
    for (const Awaited& each : asked) {
      if (*each && is_verdict(**each)) return (*each)->response;
    }
    const auto now = Steady::now();
    const bool waiting = std::ranges::any_of(asked, is_open);
    if (asked.size() < replicas_.size() && now < deadline && (!waiting || now >= next_at)) {
      const milliseconds patience = std::min(std::chrono::ceil<milliseconds>(deadline - now), kLastPatience);
      asked.push_back(begin((current_ + asked.size()) % replicas_.size(), request, patience));
      next_at = now + (asked.size() == 1 ? kSeekingPatience : kReadPatience);
    } else if (!waiting) {
      in_doubt = request.method != "GET" &&
                 std::ranges::any_of(asked, [](const Awaited& each) { return may_act(**each); });
      return std::nullopt;
    }
    context_.run_one_for(kSeekingPatience / 4);
  }
}

Answer Replicas::ask(const std::string& method, const std::string& target, const std::string& body) {
  const auto deadline = Steady::now() + timeout_;
  const auto left = [&] { return std::chrono::ceil<milliseconds>(deadline - Steady::now()); };
  std::optional<Answer> last;
  bool in_doubt = false;
  if (const auto verdict = seeking_ ? ask_all({method, target, body}, deadline, in_doubt) : std::nullopt)
    return verdict_in(*verdict, false);
  bool reached = true;
  bool answered = true;
  // A round in which no replica even takes the connection means that the plant is down.
  for (int round = 1; reached && left().count() > 0; ++round) {
    reached = false;
    // If none answered in time, the work or the link is slow, and each hang-up would only start it again.
    const bool all_slow = !std::exchange(answered, false) && !hurried_;
    for (std::size_t tried = 0; tried < replicas_.size() && left().count() > 0; ++tried, pass_on()) {
      milliseconds patience = std::min({left(), round * kFirstPatience, kLastPatience});
      if (all_slow) patience = std::max(patience, left() / static_cast<int>(replicas_.size() - tried));
      const http::Result result = attempt_in_time({method, target, body}, patience, deadline, in_doubt);
      if (is_verdict(result)) return verdict_in(*result.response, in_doubt);
      fail_if_not_kept(result);
      reached |= result.sent;
      in_doubt |= may_act(result) && method != "GET";
      if (!result.response) continue;
      answered = true;
      if (boost::json::value answer = json_in(*result.response); has_outcome(answer))
        last = Answer{result.response->status, std::move(answer)};
    }
    if (reached) std::this_thread::sleep_for(std::min<Nanos>(hedging::rest_after(round), left()));
  }
  if (!last) throw Failure(in_doubt ? Exit::unknown : Exit::unreachable, problems());
  last->in_doubt = in_doubt;
  return std::move(*last);
}

boost::json::value Replicas::ask_once(const std::string& method, const std::string& target,
                                      const std::string& body) {
  bool in_doubt = false;
  const http::Result result =
      attempt_in_time({method, target, body}, timeout_, Steady::now() + timeout_, in_doubt);
  if (time_in_refusal(result)) throw Failure(Exit::unreachable, kNotSentJustNow);
  const bool is_own = result.response && result.response->headers.contains(web::kOwnError);
  if (!is_own && !is_verdict(result))
    throw Failure(result.sent ? Exit::unknown : Exit::unreachable, problems());
  return unless_error(body_of(*result.response), result.response->status);
}

std::vector<std::string> Replicas::urls() const {
  std::vector<std::string> list;
  std::ranges::transform(replicas_, std::back_inserter(list), &Replica::url);
  return list;
}

// Asks each replica once, and the next as well whenever one is slow. Sets `reached` if any took the request.
std::optional<Replicas::Reading> Replicas::read_round(const std::string& target, Steady::time_point deadline,
                                                      Exit if_absent, bool& reached) {
  const std::size_t first = current_;
  std::vector<Awaited> asked;  // each is emptied once it has been read
  std::vector<Steady::time_point> asked_at;
  std::optional<Reading> best;
  const auto began = Steady::now();
  for (auto next_at = began;;) {
    const auto now = Steady::now();
    const bool waiting = std::ranges::any_of(asked, [](const Awaited& each) { return each != nullptr; });
    const bool more = asked.size() < replicas_.size() && now < deadline;
    if (more && (!waiting || now >= next_at)) {
      asked.push_back(begin((first + asked.size()) % replicas_.size(), {"GET", target},
                            std::chrono::ceil<milliseconds>(deadline - now)));
      asked_at.push_back(now);
      next_at = now + kReadPatience;
    } else if (!waiting || (best && now >= began + kLastPatience)) {
      return best;
    }
    context_.run_one_for(kPause);
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (!asked[i] || !*asked[i]) continue;
      http::Result result = finish(std::exchange(asked[i], nullptr));
      reached |= result.sent;
      if (!result.response || result.response->status >= 500 || says_try_again(*result.response)) continue;
      current_ = (first + i) % replicas_.size();
      if (const std::string unreached = result.response->headers["fabric-unreached"]; !unreached.empty())
        std::cerr << "this lacks whatever is in the regions that cannot be reached: " << printable(unreached)
                  << '\n';
      best = {unless_error(body_of(*result.response), result.response->status, if_absent),
              result.response->headers["fabric-confirmed"] == "true", asked_at[i]};
      if (best->confirmed) return best;
    }
  }
}

Replicas::Reading Replicas::read(const std::string& target, Exit if_absent) {
  const auto deadline = Steady::now() + timeout_;
  for (bool reached = true; std::exchange(reached, false) && Steady::now() < deadline;) {
    if (auto reading = read_round(target, deadline, if_absent, reached)) return std::move(*reading);
    std::this_thread::sleep_for(kPause);
  }
  throw Failure(Exit::unreachable, problems());
}

// A replica gives the time at which it took up the request, however long it then takes to answer. That is too
// late if the request had to wait, so a slow answer is checked by a second.
Replicas::Start Replicas::start() {
  Start start{PlantTime::max()};
  const auto deadline = Steady::now() + timeout_;
  for (int readings = 0; readings < 2;) {
    const auto [plant, confirmed, asked] = read("/api/v1/plant");
    const PlantTime time{Nanos{api::read_time_ns("time", text_of(plant, "time"))}};
    if (time == PlantTime{}) {
      if (Steady::now() > deadline) throw Failure(Exit::unreachable, "no replica knows the time yet");
      std::this_thread::sleep_for(kPause);
      continue;
    }
    ++readings;
    const boost::json::value& rate = plant.at("rate");
    start = {
        std::min(start.time, time - (asked - started_)),
        {rate.at("numerator").to_number<std::int64_t>(), rate.at("denominator").to_number<std::int64_t>()}};
    if (Steady::now() - asked < 20ms) break;
  }
  return start;
}

boost::json::value Replicas::read_confirmed(const std::string& target, Exit if_absent) {
  Reading reading = read(target, if_absent);
  if (!reading.confirmed)
    throw Failure(Exit::unreachable, "no replica has a quorum, so what they hold may be out of date");
  return std::move(reading.body);
}

std::string Replicas::follow(const std::string& target, const http::OnBody& on_body) {
  Replica& replica = replicas_[current_];
  bool listening = true;
  bool heard = false;
  const http::Result result = finish(begin(current_, {"GET", target}, timeout_, [&](std::string_view bytes) {
    heard = true;
    return listening = on_body(bytes);
  }));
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
