// Answers queries and feeds subscribers, on one thread of low priority that owns all it reads. It takes no
// lock that the machine's thread waits for.
#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <variant>

#include "host/runtime/worker.h"
#include "web/nmos_registry/own_resources.h"
#include "web/nmos_registry/subscriptions.h"

namespace fabric::nmos {

struct Registered {
  Record record;
  bool gone = false;
};

using News = std::vector<std::variant<Registered, Switched, OwnSender>>;

// Any thread may call it. Calls take effect in order.
class QueryService {
 public:
  using Work = std::function<void(QueryService&)>;

  explicit QueryService(std::uint64_t seed);
  ~QueryService() { worker_.stop(); }

  void replace(const Resources& resources, Ledger::Contents ledger, registry::Timelines timelines,
               registry::Settings settings);
  void update(News news, Stamp clock);
  void keep(KeptSubscriptions kept);

  // So much news waits that no more should be sent.
  bool overwhelmed() const;

  // False, and `work` is dropped, if too much waits.
  bool consult(Work work);

  // For that work alone.
  const Index& index() const { return index_; }
  Subscriptions& subscriptions() { return subscriptions_; }
  std::uint64_t epoch = 0;  // of the log that the index shows

 private:
  void post(std::function<void()> task);
  void flush();

  runtime::Worker worker_{"nmos-queries"};
  boost::asio::steady_timer timer_{worker_.context()};
  std::unique_ptr<OwnResources> own_;  // from the first `replace`, which comes before any news
  Subscriptions subscriptions_;
  Index index_;
  std::atomic<std::size_t> news_waiting_ = 0;
  std::atomic<std::size_t> work_waiting_ = 0;
};

}  // namespace fabric::nmos
