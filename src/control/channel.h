// One process's end of the control network.
#pragma once

#include <google/protobuf/arena.h>

#include <algorithm>

#include "base/io/io.h"
#include "control/control.pb.h"

namespace fabric {

// A message whose many small parts are allocated together.
template <class Message>
class Pooled {
 public:
  Pooled() = default;
  Pooled(const Pooled&) = delete;

  Message& operator*() const { return *message_; }
  Message* operator->() const { return message_; }

  bool parse(std::string_view bytes) { return message_->ParseFromArray(bytes.data(), int(bytes.size())); }

 private:
  alignas(8) char block_[4096];
  google::protobuf::Arena arena_{block_, sizeof block_};
  Message* message_ = google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

class Channel {
 public:
  Channel(Io& io, const Plant& plant);

  void take_edition(const Plant& plant);

  void send(ProcessId to, pb::Control& message) {
    message.set_plant(tags_.back());
    if (tags_.size() > 1) message.set_plant_before(tags_[tags_.size() - 2]);
    io_.send_control(to, message.SerializeAsString());
  }

  // Ids mean the same in every edition of a plant, so takes go on while one spreads. A message from the next
  // edition may hold ids past the ends of the tables.
  bool same_plant(const pb::Control& message) const {
    return message.plant() == tags_.back() || message.plant_before() == tags_.back() ||
           std::ranges::count(tags_, message.plant()) != 0;
  }

 private:
  Io& io_;
  std::vector<std::uint64_t> tags_;  // one for each edition so far
};

}  // namespace fabric
