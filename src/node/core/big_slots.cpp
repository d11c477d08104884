#include "node/core/big_slots.h"

#include "base/wire/video.h"
#include "mesh/share_out.h"

namespace fabric {
namespace {

constexpr std::size_t kDrawnPiece = 1'000'000;  // whole pixel groups

}  // namespace

// Black must cost no more than a picture, or a node that fell behind once would never catch up.
void BigSlots::fill(const Format& format, FrameNumber frame, std::span<const Wanted> wanted) {
  const auto picture_of = [&](FlowId flow) {
    return flow == kNoFlow ? Bytes() : feeds_.find(flow)->picture(frame);
  };
  const auto is_filled = [&](const Wanted& each) {
    return outputs_[each.index].filled == std::pair(each.flow, frame);
  };
  // First, since one of these may be drawn from another's slot.
  for (const Wanted& each : wanted) {
    if (!is_filled(each) && picture_of(each.flow).data() != ring_.room(each.index)) evict(each.index, 0);
  }
  draw_pieces(format);

  for (const Wanted& each : wanted) {
    if (is_filled(each)) continue;
    Output& output = outputs_[each.index];
    output.filled = {each.flow, frame};
    if (each.flow != kNoFlow) output.black_frames = 0;
    if (output.black_frames == ring_.slot_count(each.index)) continue;
    const MutableBytes room = ring_.begin(each.index).first(format.max_frame_bytes());
    if (const Bytes picture = picture_of(each.flow); picture.data() != room.data())
      add_pieces(format.compressed() ? room.first(picture.size()) : room, picture.data());
  }
  draw_pieces(format);
}

// Readers keep as many frames as in any ring, since only the slots beyond those are lent.
void BigSlots::published(FrameNumber frame, const Wanted& shown) {
  Output& output = outputs_[shown.index];
  const std::uint32_t slots = ring_.slot_count(shown.index);
  output.filled = {kNoFlow, {}};
  if (shown.flow == kNoFlow) {
    output.black_frames = std::min(output.black_frames + 1, slots);
    return;
  }
  Feed& feed = *feeds_.find(shown.flow);
  if (feed.packing().format().compressed()) return;  // a slot has no room for the length before its frame
  for (std::uint32_t ahead = 0; ahead < slots - kOutputFramesKept; ++ahead) {
    std::uint8_t* const room = ring_.room(shown.index, ahead);
    const Feed* tenant = tenant_of(shown.index, ahead);
    if ((tenant != nullptr && tenant->needs(room)) || !feed.may_lodge(frame + 1 + ahead)) continue;
    evict(shown.index, ahead);
    ring_.begin(shown.index, ahead);
    feed.lodge(frame + 1 + ahead, room);
    output.tenants[ring_.slot_number(shown.index, ahead)] = shown.flow;
  }
}

void BigSlots::remove(std::size_t index) {
  if (!outputs_.contains(index)) return;
  for (std::uint32_t ahead = 0; ahead < ring_.slot_count(index); ++ahead) evict(index, ahead);
  draw_pieces({});
  outputs_.erase(index);
}

Feed* BigSlots::tenant_of(std::size_t index, std::uint32_t ahead) {
  const FlowId flow = outputs_[index].tenants[ring_.slot_number(index, ahead)];
  return flow == kNoFlow ? nullptr : feeds_.find(flow);
}

void BigSlots::evict(std::size_t index, std::uint32_t ahead) {
  const std::uint8_t* const room = ring_.room(index, ahead);
  if (Feed* tenant = tenant_of(index, ahead)) {
    const auto [to, from] = tenant->leave(room);
    add_pieces(to, from);
  }
  outputs_[index].tenants[ring_.slot_number(index, ahead)] = kNoFlow;
}

void BigSlots::add_pieces(MutableBytes to, const std::uint8_t* from) {
  for (std::size_t at = 0; at < to.size(); at += kDrawnPiece)
    pieces_.push_back(
        {to.subspan(at, std::min(kDrawnPiece, to.size() - at)), from == nullptr ? nullptr : from + at});
}

void BigSlots::draw_pieces(const Format& format) {
  share_out(
      io_, pieces_, [](const Piece& piece) { return piece.to.size(); },
      [&](const Piece& piece) {
        const auto [to, from] = piece;
        from != nullptr ? copy_short(to.data(), {from, to.size()}) : wire::fill_black(format, to);
      });
  pieces_.clear();
}

}  // namespace fabric
