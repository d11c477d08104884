#include "web/http/service.h"

#include "host/runtime/priority.h"

namespace fabric::http {
namespace {

constexpr std::size_t kQueryThreads = 2;

}  // namespace

Connection::Connection(std::shared_ptr<Service> service, Strand strand, Quota::Share place)
    : service_(std::move(service)), place_(std::move(place)), strand_(std::move(strand)) {}

Connection::~Connection() { service_->forget(this); }

Quota::Share Service::find_place(const std::string& client) {
  if (Quota::Share place = places_.take(client, 1)) return place;
  const bool made_room =
      places_.has_all_its_own(client) ? idlers_.displace_one_of(client) : idlers_.displace_one_of_the_most();
  return made_room ? places_.take_anyway(client, 1) : places_.take(client, 1);
}

Quota::Share Service::room_for_shared(const std::shared_ptr<const std::string>& body) {
  const std::lock_guard lock(mutex_);
  std::erase_if(shared_rooms_, [](const auto& each) { return each.second.expired(); });
  Quota::Share room = shared_rooms_[body.get()].lock();
  if (!room) shared_rooms_[body.get()] = room = replies_.take("", body->size());
  return room;
}

void Service::send_in_turn(const Strand& strand, std::function<void()> send_piece) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Turns> turns = turns_.lock();
  if (!turns) turns_ = turns = std::make_shared<Turns>();
  turns->emplace_back(strand, std::move(send_piece));
  if (turns->size() == 1) give_next_turn(turns);
}

// With the mutex held. Each piece's connection keeps this service alive.
// NOLINTBEGIN(misc-no-recursion): each turn is posted
void Service::give_next_turn(const std::shared_ptr<Turns>& turns) {
  boost::asio::post(turns->front().first, [this, turns, send_piece = std::move(turns->front().second)] {
    send_piece();
    const std::lock_guard lock(mutex_);
    turns->pop_front();
    if (!turns->empty()) give_next_turn(turns);
  });
}
// NOLINTEND(misc-no-recursion)

bool Service::admit(const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(mutex_);
  if (!stopped_) connections_[connection.get()] = connection;
  return !stopped_;
}

void Service::forget(const Connection* connection) {
  const std::lock_guard lock(mutex_);
  connections_.erase(connection);
}

void Service::unless_stopped(const std::function<void(const web::Handler&)>& call) {
  const std::shared_lock lock(handler_mutex_);
  if (handler_) call(handler_);
}

void Service::build_query(std::function<web::Response()> build, std::function<void(web::Response)> done) {
  const auto post = [this](std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    if (!query_pool_) query_pool_.emplace(kQueryThreads);
    boost::asio::post(*query_pool_, [task = std::move(task)] {
      runtime::run_in_background();
      task();
    });
  };
  queries_.add(post, std::move(build), std::move(done));
}

void Service::stop() {
  {
    const std::unique_lock lock(handler_mutex_);
    handler_ = nullptr;
  }
  decltype(connections_) open;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    open.swap(connections_);
  }
  for (const auto& entry : open) {
    if (auto connection = entry.second.lock()) {
      boost::asio::post(connection->strand(), [connection] { connection->disconnect(); });
    }
  }
  query_pool_.reset();
  handshakes_.stop();
}

}  // namespace fabric::http
