#include "mesh/page_packer.h"

namespace fabric {
namespace {

constexpr std::size_t kBeforeContent = wire::kKindBytes + wire::kPageHeadBytes;

Lane lane_of(wire::TrunkKind kind) { return kind == wire::TrunkKind::live ? Lane::live : Lane::urgent; }

}  // namespace

bool PagePacker::open() {
  if (rooms_ == nullptr) return false;
  room_ = rooms_->lend_room(port_, lane_of(kind_));
  if (room_.bytes.empty()) return false;
  next_ = room_.bytes.data() + kBeforeContent;
  free_ = room_.bytes.size() - kBeforeContent - wire::Cue::kTailBytes;
  return true;
}

// The parts that an earlier hop cut share a label again.
std::size_t PagePacker::add_in_parts(const wire::Run& run) {
  std::size_t done = 0;
  while (done < run.count) {
    const std::size_t room = free_ > kLongestLabel ? free_ - kLongestLabel : 0;
    const wire::Run part = run.part(done, std::min<std::size_t>(run.count - done, room / run.packet_bytes));
    const bool shares = run.stream == stream_ && wire::may_share(&labels_[last_label_], part);
    if (part.count == 0 || (!shares && labels_used_ + kLongestLabel > labels_.size())) {
      flush();
      if (!open()) break;
      continue;
    }
    shares ? void(wire::label_count(&labels_[last_label_]) += part.count) : add_label(part);
    add_content(part.bytes());
    done += part.count;
  }
  return done;
}

void PagePacker::flush() {
  if (is_open()) send(kind_, {});
}

void PagePacker::flush(const wire::Cue& cue) {
  std::array<std::uint8_t, wire::Cue::kTailBytes> tail{};
  wire::put16(tail.data(), cue.owed_from);
  send(cue.kind(), tail);
}

void PagePacker::send(wire::TrunkKind kind, Bytes tail) {
  std::uint8_t* const start = room_.bytes.data();
  std::uint8_t* const body = start + wire::kKindBytes;
  *start = static_cast<std::uint8_t>(kind);
  wire::put32(body, static_cast<std::uint32_t>(next_ - body) << wire::kStreamShift);
  std::memcpy(next_, labels_.data(), labels_used_);
  std::uint8_t* const end = std::copy(tail.begin(), tail.end(), next_ + labels_used_);
  next_ = nullptr;
  labels_used_ = 0;
  stream_ = kNoStream;
  ++datagrams_;
  const Bytes page(start, end);
  io_->send_trunk(port_, lane_of(kind_), {page, page.size()});
  room_ = {};
}

}  // namespace fabric
