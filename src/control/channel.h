// One process's end of the control network.
#pragma once

#include <google/protobuf/arena.h>

#include <algorithm>

#include "base/io/io.h"
#include "base/wire/protocol.h"
#include "control/control.pb.h"
#include "plant/pedigree.h"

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

  void send(ProcessId to, pb::Control& message) { io_.send_control(to, sign(message)); }
  void send_urgent(ProcessId to, pb::Control& message) { io_.send_urgent(to, sign(message)); }  // see Io

  // Whether the sender speaks this protocol, and was started from the same file. Check it before all else. It
  // is enough for what holds no ids but processes'.
  bool same_origin(const pb::Control& message) const {
    return message.protocol() == wire::kProtocol &&
           (message.first_plant() != 0 ? message.first_plant() : message.plant()) == pedigree_.of(0);
  }

  // Ids mean the same in every edition of a plant, so takes go on while one spreads. A message from the next
  // edition may hold ids past the ends of the tables.
  bool same_plant(const pb::Control& message) const {
    return message.plant() == pedigree_.latest() || message.plant_before() == pedigree_.latest() ||
           pedigree_.has(message.plant());
  }

 private:
  std::string sign(pb::Control& message) const {
    message.set_protocol(wire::kProtocol);
    message.set_plant(pedigree_.latest());
    if (pedigree_.number() > 0) {
      message.set_plant_before(pedigree_.of(pedigree_.number() - 1));
      message.set_first_plant(pedigree_.of(0));
    }
    return message.SerializeAsString();
  }

  Io& io_;
  Pedigree pedigree_;
};

}  // namespace fabric
