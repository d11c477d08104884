#include "web/regions/answers.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "web/api/field.h"
#include "web/api/json_text.h"

namespace fabric::regions {

std::string out_of_reach(const std::string& region, const http::Result& result) {
  return fmt::format("the region \"{}\" cannot be reached: {}", region,
                     result.response ? fmt::format("it answers {}", result.response->status) : result.error);
}

web::Response without_outcome(std::string_view id, bool in_doubt, const std::string& reason) {
  api::JsonText json;
  json.open('{').key("id").text(id);
  json.key("outcome").plain(in_doubt ? "unknown" : "rejected").key("reason").text(reason);
  return json.raw(R"("frame":null,"time":null,"time_ns":null,"rejected":0,"routes":[])")
      .close('}')
      .finish(in_doubt ? 504 : 503);
}

web::Response answer_to_change(const std::string& region, std::string_view id, http::Result result) {
  // One replica's refusal says nothing of what another, which fell silent, may have done.
  if (result.response && !(result.sent && result.response->status == 503))
    return as_answered(*std::move(result.response));
  return without_outcome(id, result.sent, out_of_reach(region, result));
}

web::Response as_answered(web::Response response) {
  std::erase_if(response.headers, [](const auto& header) {
    return !header.first.starts_with("fabric-") && header.first != "cache-control" &&
           header.first != "retry-after";
  });
  return response;
}

std::string header_of(const web::Headers& headers, const char* name) {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

boost::json::object object_in(std::string_view text) {
  boost::json::error_code not_json;
  boost::json::value body = boost::json::parse(api::without_byte_order_mark(text), not_json);
  return body.is_object() ? std::move(body.get_object()) : boost::json::object();
}

boost::json::array array_at(const boost::json::object& object, std::string_view key) {
  const boost::json::value* found = object.if_contains(key);
  return found != nullptr && found->is_array() ? found->get_array() : boost::json::array();
}

std::string text_at(const boost::json::value& object, std::string_view key) {
  const boost::json::value* found = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  return found != nullptr && found->is_string() ? std::string(found->get_string()) : "";
}

web::Response with_routes(web::Response salvo, const boost::json::array& routes) {
  boost::json::object body = object_in(salvo.body);
  body["rejected"] = std::ranges::count_if(
      routes, [](const boost::json::value& route) { return text_at(route, "state") == "rejected"; });
  body["routes"] = routes;
  salvo.body = boost::json::serialize(body);
  return salvo;
}

Note gather(std::size_t count, std::function<void(Answers)> done,
            std::function<bool(const http::Result&)> suffices) {
  struct Round {
    std::mutex mutex;
    Answers answers;
    std::size_t awaited = 0;
    std::function<void(Answers)> done;
  };
  const auto round = std::make_shared<Round>();
  round->answers.resize(count, {.error = "it was not waited for"});
  round->awaited = count;
  round->done = std::move(done);
  return [round, suffices = std::move(suffices)](std::size_t place, http::Result result) {
    std::unique_lock lock(round->mutex);
    if (round->awaited == 0) return;
    round->awaited = suffices && suffices(result) ? 0 : round->awaited - 1;
    round->answers[place] = std::move(result);
    if (round->awaited > 0) return;
    lock.unlock();
    std::exchange(round->done, nullptr)(std::move(round->answers));
  };
}

}  // namespace fabric::regions
