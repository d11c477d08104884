#include "web/nmos_node/manifests.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/url/parse.hpp>

namespace fabric::nmos_node {
namespace {

constexpr std::size_t kFetchesPerDevice = 8;
constexpr int kPromptTries =
    30;  // a device may register well before it serves its SDP, and be a rival meanwhile

std::string origin_of(const RegisteredSender& sender) {
  const auto url = boost::urls::parse_uri(sender.manifest);
  return url ? std::string(url->encoded_host_and_port()) : "";
}

std::vector<SdpMedia> streams_of(const std::string& sdp) try {
  return parse_sdp(sdp);
} catch (const SdpError&) {
  return {};
}

}  // namespace

const Manifests::Manifest& Manifests::of(const RegisteredSender& sender, Nanos rest) {
  Manifest& manifest = manifests_[sender.id];
  const bool is_resting = manifest.tried == sender.version && manifest.failures >= kPromptTries &&
                          std::chrono::steady_clock::now() - manifest.tried_at < rest;
  if (manifest.awaited || manifest.version == sender.version || is_resting) return manifest;
  manifest.awaited = true;
  const std::string origin = origin_of(sender);
  // One that has never been tried may hold up a verdict.
  auto& queue = devices_[origin].queue;
  queue.insert(manifest.tried == sender.version ? queue.end() : queue.begin(), sender);
  fetch_from(origin);
  return manifest;
}

void Manifests::forget_all_but(const SenderWatch::Senders& senders) {
  std::erase_if(manifests_,
                [&](const auto& each) { return !each.second.awaited && !senders.contains(each.first); });
}

void Manifests::fetch_from(const std::string& origin) {
  Device& device = devices_.at(origin);
  for (; device.fetching < kFetchesPerDevice && !device.queue.empty(); device.queue.pop_front()) {
    ++device.fetching;
    const auto ended = [this, &device, origin, sender = device.queue.front()](const http::Result& result) {
      --device.fetching;
      conclude(device, sender, result);
      if (!result.response) {  // each of the rest would take as long to fail
        for (const RegisteredSender& each : std::exchange(device.queue, {})) conclude(device, each, result);
      }
      fetch_from(origin);
    };
    // Posted, since an address that is not allowed fails within the call.
    service_.call_device(device.queue.front().manifest, {.method = "GET"},
                         [this, ended](const http::Result& result) {
                           boost::asio::post(service_.surroundings().context, std::bind_front(ended, result));
                         });
  }
  if (device.fetching == 0 && devices_.extract(origin).mapped().has_news) on_read_();
}

void Manifests::conclude(Device& device, const RegisteredSender& sender, const http::Result& result) {
  Manifest& manifest = manifests_.at(sender.id);
  manifest.awaited = false;
  manifest.tried_at = std::chrono::steady_clock::now();
  manifest.failures = manifest.tried == sender.version ? manifest.failures + 1 : 0;
  device.has_news = std::exchange(manifest.tried, sender.version) != sender.version || device.has_news;
  manifest.failure = failure_of(result);
  if (!manifest.failure.empty() || !result.response) return;
  manifest.version = sender.version;
  manifest.sdp = result.response->body.substr(0, kMaxSettingBytes);
  manifest.streams = streams_of(manifest.sdp);
}

}  // namespace fabric::nmos_node
