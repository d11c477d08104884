#include "app/launch/region_transport.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "host/runtime/layout.h"

namespace fabric::launch {

regions::Transport region_transport(std::function<std::shared_ptr<const Plant>()> latest,
                                    std::uint16_t base_port, const Credentials& credentials,
                                    boost::asio::io_context& context) {
  struct Clients {
    std::mutex mutex;
    std::map<std::string, http::Client> by_url;  // of those that have been needed
  };
  const auto listen = [latest = std::move(latest), base_port, &context, tls = credentials.has_value(),
                       access = access_as_replica(credentials), clients = std::make_shared<Clients>()](
                          regions::RegionNumber to, std::size_t replica, web::Request request,
                          std::chrono::milliseconds silence, regions::Transport::Done done,
                          http::OnBody on_body) {
    const std::shared_ptr<const Region> region = latest()->region;
    if (to >= region->all.size() || replica >= region->all[to].replicas.size())
      return boost::asio::post(context, [done = std::move(done)] { done({{}, "it has left the plant"}); });
    const RegionAddress::Replica& at = region->all[to].replicas[replica];
    const std::string url = runtime::url_at(
        at.address, runtime::port_in_region(region->all[to], replica, at.stated_port, base_port), tls);
    std::unique_lock lock(clients->mutex);
    http::Client& client = clients->by_url.try_emplace(url, context, url, access).first->second;
    lock.unlock();
    vouch_for_caller(request);
    client.send(std::move(request), std::move(done), silence, std::move(on_body));
  };
  const auto send = [listen](regions::RegionNumber to, std::size_t replica, web::Request request,
                             std::chrono::milliseconds silence, regions::Transport::Done done) {
    // Read as it comes, so that a long list over a long link is not taken for silence.
    const auto body = std::make_shared<std::string>();
    const auto finish = [body, done = std::move(done)](http::Result result) {
      if (!result.error.empty()) result.response.reset();
      if (result.response && result.response->status == 200) result.response->body = std::move(*body);
      done(std::move(result));
    };
    listen(to, replica, std::move(request), silence, finish,
           [body](std::string_view part) { return body->append(part).size() <= http::Access().reply_bytes; });
  };
  return {send, [&context](std::function<void()> task) { boost::asio::post(context, std::move(task)); },
          listen};
}

}  // namespace fabric::launch
