#include "routing/requests.h"

#include <fmt/format.h>

#include <random>

#include "control/digest.h"

namespace fabric::routing {

constexpr const char* kResent = "-now";

std::string fresh_id(std::string_view kind) {
  thread_local std::random_device random;
  return fmt::format("{}-{:08x}{:08x}{:08x}", kind, random(), random(), random());
}

std::string id_as_taken(const std::string& asked, std::uint64_t key) {
  return digest(asked + kResent) == key ? asked + kResent : asked;
}

void Requests::submit(SalvoRequest request, SalvoCallback done) const {
  const std::string name(subject_of(request.intent));
  saves_->in_turn(name, passing(submit_, std::move(request), std::move(done)));
}

void Requests::cancel(SalvoRequest request, SalvoCallback done) const {
  saves_->in_turn("", passing(cancel_, std::move(request), std::move(done)));
}

void Requests::submit_no_sooner(SalvoRequest request, SalvoCallback done) const {
  if (!request.frame) return submit(std::move(request), std::move(done));
  const auto again = std::make_shared<SalvoRequest>(request);
  again->frame.reset();
  again->id += kResent;
  submit(std::move(request), [self = *this, again, done = std::move(done)](auto result) {
    result->refusal == Refusal::too_late ? self.submit(std::move(*again), done) : done(std::move(result));
  });
}

void Requests::submit_now(SalvoRequest request, SalvoCallback done) const {
  passing(submit_, std::move(request), std::move(done))();
}

std::function<void()> Requests::passing(Pass pass, SalvoRequest request, SalvoCallback done) const {
  auto task = [pass = std::move(pass), request = std::move(request), done = std::move(done)](
                  LocalTime now) mutable { pass(now, std::move(request), std::move(done)); };
  return [&io = io_, task = std::move(task)]() mutable { io.post(std::move(task)); };
}

}  // namespace fabric::routing
