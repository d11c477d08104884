#include "web/nmos_registry/query_service.h"

#include <boost/asio/post.hpp>

#include "host/runtime/priority.h"

namespace fabric::nmos {
namespace {

constexpr std::size_t kMaxNews = 100'000;
constexpr std::size_t kMaxWork = 512;

}  // namespace

QueryService::QueryService(std::uint64_t seed)
    : subscriptions_(seed), index_(std::bind_front(&Subscriptions::on_change, &subscriptions_)) {
  post(runtime::run_in_background);
}

void QueryService::replace(const Resources& resources, Ledger::Contents ledger, registry::Timelines timelines,
                           registry::Settings settings) {
  post([this, resources, ledger = std::move(ledger), timelines = std::move(timelines),
        settings = std::move(settings)] {
    std::vector<ItemPtr> items;
    own_ = std::make_unique<OwnResources>(resources);
    own_->list(ledger, timelines, settings, [&](ItemPtr item) { items.push_back(std::move(item)); });
    for (std::size_t i = 0; i < ledger.records.size(); ++i) {
      const Record& record = ledger.records[i];
      if (!record) continue;
      const ItemPtr held = index_.find(record->id());
      items.push_back(held && held->place.updated == record->updated() ? held : item_of(record));
    }
    index_.replace(items);
    index_.advance(ledger.head.clock());
  });
}

void QueryService::update(News news, Stamp clock) {
  news_waiting_ += news.size();
  post([this, news = std::move(news), clock] {
    const ItemSink put = [this](const ItemPtr& item) { index_.put(item); };
    for (const auto& each : news) {
      if (const auto* registered = std::get_if<Registered>(&each)) {
        registered->gone ? index_.remove(registered->record->id()) : index_.put(registered->record);
      } else if (const auto* sender = std::get_if<OwnSender>(&each)) {
        own_->list_sender(**sender, put);
      } else {
        own_->list_receivers(std::get<Switched>(each), put);
      }
    }
    own_->list_renewed_devices(put);
    index_.advance(clock);
    news_waiting_ -= news.size();
  });
}

void QueryService::keep(KeptSubscriptions kept) {
  post([this, kept = std::move(kept)] { subscriptions_.keep(kept); });
}

bool QueryService::overwhelmed() const { return news_waiting_ > kMaxNews; }

bool QueryService::consult(Work work) {
  if (work_waiting_ >= kMaxWork) return false;
  ++work_waiting_;
  post([this, work = std::move(work)] {
    --work_waiting_;
    work(*this);
  });
  return true;
}

void QueryService::post(std::function<void()> task) {
  boost::asio::post(worker_.context(), [this, task = std::move(task)] {
    task();
    flush();
  });
}

void QueryService::flush() {
  const auto next = subscriptions_.flush(Ticks::now(), index_.clock());
  if (!next) return;
  timer_.expires_at(*next);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) flush();
  });
}

}  // namespace fabric::nmos
