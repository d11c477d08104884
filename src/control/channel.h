// One process's end of the control network.
#pragma once

#include <google/protobuf/arena.h>

#include "control/control.pb.h"
#include "io/io.h"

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
  Channel(Io& io, std::uint64_t catalog) : io_(io), catalog_(catalog) {}

  void send(ProcessId to, pb::Control& message) {
    message.set_plant(catalog_);
    io_.send_control(to, message.SerializeAsString());
  }

  bool same_plant(const pb::Control& message) const { return message.plant() == catalog_; }
  std::uint64_t catalog() const { return catalog_; }

 private:
  Io& io_;
  std::uint64_t catalog_;
};

}  // namespace fabric
