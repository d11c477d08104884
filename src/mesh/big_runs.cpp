#include "mesh/big_runs.h"

#include <numeric>

#include "mesh/run_packer.h"
#include "mesh/share_out.h"

namespace fabric {

BigRuns::Parcel& BigRuns::parcel_for(const Way& way, StreamId stream) {
  constexpr std::size_t kUsualRuns = 16;
  for (auto parcel = parcels_.rbegin(); parcel != parcels_.rend(); ++parcel) {
    if (parcel->stream == stream && parcel->way == way) return *parcel;
  }
  parcels_.push_back({way, stream});
  parcels_.back().runs.reserve(kUsualRuns);
  return parcels_.back();
}

void BigRuns::send(const Parcel& parcel) {
  alignas(kCacheLine) std::array<std::uint8_t, kMaxBatchBytes> scratch;
  const Way& way = parcel.way;
  const Lane lane = way.kind == wire::TrunkKind::live ? Lane::live : Lane::urgent;
  const std::size_t left =
      pack_runs(parcel.runs, {way.datagram_bytes, way.kind}, scratch,
                [&](Datagrams batch) { io_.send_big(way.port, lane, parcel.stream, batch); });
  if (left != 0) oversized_ += left;
}

void BigRuns::send() {
  if (parcels_.empty()) return;
  const auto bytes_of = [](const Parcel& parcel) {
    return std::transform_reduce(parcel.runs.begin(), parcel.runs.end(), std::size_t{0}, std::plus(),
                                 std::mem_fn(&Run::size));
  };
  share_out(io_, parcels_, bytes_of, [this](const Parcel& parcel) { send(parcel); });
  parcels_.clear();
  holds_.clear();
}

void BigRuns::hand_off() {
  if (parcels_.empty()) return;
  io_.hand_off([this, parcels = std::exchange(parcels_, {})] {
    for (const Parcel& parcel : parcels) send(parcel);
  });
  holds_.clear();
}

}  // namespace fabric
