// Packs runs straight into the memory that a neighbour on this host reads (base/wire/page.h).
#pragma once

#include <utility>

#include "base/io/trunk_rooms.h"
#include "base/wire/page.h"

namespace fabric {

class PagePacker {
 public:
  PagePacker(Io& io, PortId port, wire::TrunkKind kind)
      : io_(&io), rooms_(dynamic_cast<TrunkRooms*>(&io)), port_(port), kind_(kind) {}

  bool is_open() const { return next_ != nullptr; }
  bool open();  // false if the link lends no room

  // To an open page. Returns how many packets it took, which is all unless a next page could not be opened.
  std::size_t add(const wire::Run& run) {
    const std::size_t size = run.size();
    if (run.stream == stream_ || size + kLongestLabel > free_ ||
        labels_used_ + kLongestLabel > labels_.size())
      return add_in_parts(run);
    add_label(run);
    add_content({run.data, size});
    return run.count;
  }

  void flush();
  void flush(const wire::Cue& cue);  // of an open page

  std::uint32_t datagrams() const { return datagrams_; }  // sent; it wraps

 private:
  static constexpr wire::StreamId kNoStream = ~wire::StreamId{0};
  static constexpr std::size_t kLongestLabel = wire::kRunLabelBytes + wire::kTagBytes;

  void add_label(const wire::Run& run) {
    wire::write_label(&labels_[last_label_ = labels_used_], run);
    labels_used_ += run.label_bytes();
    free_ -= run.label_bytes();
    stream_ = run.stream;
  }

  // The neighbour's CPU was the last to have the room, so it is asked for ahead.
  void add_content(Bytes bytes) {
    constexpr std::size_t kLead = 1024;
    free_ -= bytes.size();
    prefetch<true>(next_ + std::max(kLead, bytes.size()), std::min({bytes.size(), kLead, free_}));
    copy_short(std::exchange(next_, next_ + bytes.size()), bytes);
  }

  std::size_t add_in_parts(const wire::Run& run);
  void send(wire::TrunkKind kind, Bytes tail);

  std::uint8_t* next_ = nullptr;  // null while no page is open
  std::size_t free_ = 0;          // for content and labels
  std::uint16_t labels_used_ = 0;
  std::uint16_t last_label_ = 0;
  wire::StreamId stream_ = kNoStream;  // that label's
  TrunkRoom room_;
  Io* io_;
  TrunkRooms* rooms_;
  PortId port_;
  wire::TrunkKind kind_;
  std::uint32_t datagrams_ = 0;
  std::array<std::uint8_t, 64 * wire::kRunLabelBytes> labels_{};
};

}  // namespace fabric
