#include "mesh/spans.h"

#include <algorithm>

namespace fabric {
namespace {

// By then a stream has been left, or its source's clock has stepped back.
constexpr int kMostSilentHellos = 5;

// Of one stream. They bound the memory of a link whose hellos are all lost.
constexpr std::size_t kMostSpansCome = 1 << 14;
constexpr std::size_t kMostSpansSent = 16;

}  // namespace

// It may say too few, which hides a loss for a moment. Too many would show one that never was.
void SpansSent::add(wire::StreamId stream, const PacketSpan& more) {
  if (more.length() == 0) return;
  PacketSpan& span = spans_.try_emplace(stream, PacketSpan{more.first, more.end}).first->second;
  if (wrapped_lead(more.first, span.first) < 0) return;
  if (wrapped_lead(more.end, span.end) > 0) span.end = more.end;
  span.packets = std::min(span.packets + more.packets, span.end - span.first);
}

void SpansHeard::note_come(wire::StreamId id, const PacketSpan& span, bool by_kernel) {
  if (span.packets == 0) return;
  Stream& stream = streams_.try_emplace(id, Stream{span.first, span.first}).first->second;
  const bool in_order = span.lacks() >= 0 && wrapped_lead(span.first, stream.next) >= 0;
  if (wrapped_lead(span.end, stream.next) > 0) {
    stream.next = span.end;
    stream.silent_hellos = 0;
  }
  // A kernel's count is of the numbers between two readings only while packets keep their order.
  stream.by_kernel = stream.by_kernel || by_kernel;
  if ((stream.by_kernel && !in_order) || stream.come.size() == kMostSpansCome) {
    if (const std::uint32_t sure = stream.next + span.packets; wrapped_lead(sure, stream.from) > 0)
      stream.from = sure;
    stream.by_kernel = by_kernel;
    stream.come.clear();
  } else if (!stream.come.empty() && stream.come.back().end == span.first &&
             stream.come.back().lacks() + span.lacks() == 0) {
    stream.come.back().end = span.end;
    stream.come.back().packets += span.packets;
  } else {
    stream.come.push_back(span);
  }
}

void SpansHeard::note_sent(wire::StreamId stream, const PacketSpan& span) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  std::vector<PacketSpan>& sent = found->second.sent;
  if (sent.size() == kMostSpansSent) sent.erase(sent.begin());
  sent.push_back(span);
}

SpansHeard::Count SpansHeard::settle() {
  Count count;
  for (auto each = streams_.begin(); each != streams_.end();) {
    Stream& stream = each->second;
    while (!stream.sent.empty() && wrapped_lead(stream.next, stream.sent.front().end) >= 0) {
      settle(stream, stream.sent.front(), count);
      stream.sent.erase(stream.sent.begin());
    }
    each = ++stream.silent_hellos > kMostSilentHellos ? streams_.erase(each) : std::next(each);
  }
  return count;
}

SpansHeard::Count SpansHeard::unsettled() const {
  Count count;
  for (const auto& [id, stream] : streams_) {
    count.sent += PacketSpan{stream.from, stream.next}.length();
    for (const PacketSpan& each : stream.come) count.come += each.packets;
  }
  return count;
}

void SpansHeard::settle(Stream& stream, const PacketSpan& sent, Count& count) {
  if (wrapped_lead(sent.first, stream.from) >= 0) {
    const auto place = [&](std::uint32_t number) {
      return std::clamp<std::int64_t>(wrapped_lead(number, sent.first), 0, sent.length());
    };
    std::int64_t come = 0;  // at most
    for (const PacketSpan& each : stream.come)
      come += std::clamp<std::int64_t>(place(each.end) - place(each.first), 0, each.packets);
    count.sent += sent.packets;
    count.come += std::min<std::int64_t>(come, sent.packets);
  }
  if (wrapped_lead(sent.end, stream.from) > 0) stream.from = sent.end;
  std::erase_if(stream.come,
                [&](const PacketSpan& each) { return wrapped_lead(each.end, stream.from) <= 0; });
  for (PacketSpan& each : stream.come) {  // or one would grow until its numbers wrapped
    if (each.lacks() == 0 && wrapped_lead(each.first, stream.from) < 0)
      each = {stream.from, each.end, each.end - stream.from};
  }
}

}  // namespace fabric
