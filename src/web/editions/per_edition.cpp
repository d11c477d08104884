#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "web/editions/editions.h"

namespace fabric::editions {
namespace {

class Switch : public std::enable_shared_from_this<Switch> {
 public:
  Switch(const Editions& editions, boost::asio::io_context* context,
         std::function<web::Handler(const Plant&)> make)
      : editions_(editions), context_(context), make_(std::move(make)) {
    current();
  }

  void serve(web::Request request, const web::Reply& reply) { attempt(std::move(request), reply, 0); }

 private:
  static constexpr int kMostRepeats = 8;  // of a change

  void attempt(web::Request request, const web::Reply& reply, int repeats) {
    const std::shared_ptr<const Built> built = current();
    auto again = std::make_shared<const web::Request>(request);
    built->handler(std::move(request), [self = shared_from_this(), built, again = std::move(again), reply,
                                        repeats](std::function<web::Response()> build) {
      const web::Ready* ready = build.target<web::Ready>();
      if (again->method == "GET" ? self->editions_.latest() != built->plant
                                 : ready != nullptr && ready->response.again && repeats < kMostRepeats)
        return self->repeat(*again, reply, repeats + 1);
      if (ready != nullptr) return reply(std::move(build));
      reply([built, build = std::move(build)] { return build(); });
    });
  }

  struct Built {
    std::shared_ptr<const Plant> plant;
    web::Handler handler;
  };

  std::shared_ptr<const Built> current() {
    const std::shared_ptr<const Plant> plant = editions_.latest();
    const std::lock_guard lock(mutex_);
    if (!built_ || built_->plant != plant)
      previous_ = std::exchange(built_, std::make_shared<const Built>(Built{plant, make_(*plant)}));
    return built_;
  }

  void repeat(const web::Request& request, const web::Reply& reply, int repeats) {
    if (context_ == nullptr) return attempt(request, reply, repeats);
    boost::asio::post(*context_, [self = shared_from_this(), request, reply, repeats] {
      self->attempt(request, reply, repeats);
    });
  }

  const Editions& editions_;
  boost::asio::io_context* context_;
  std::function<web::Handler(const Plant&)> make_;
  std::mutex mutex_;
  std::shared_ptr<const Built> built_;
  std::shared_ptr<const Built> previous_;  // so that no handler is destroyed from inside its own last reply
};

}  // namespace

web::Handler per_edition(const Editions& editions, boost::asio::io_context* context,
                         std::function<web::Handler(const Plant&)> make) {
  return std::bind_front(&Switch::serve, std::make_shared<Switch>(editions, context, std::move(make)));
}

}  // namespace fabric::editions
