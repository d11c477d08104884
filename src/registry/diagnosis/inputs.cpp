#include "registry/diagnosis/inputs.h"

#include <fmt/format.h>

#include "plant/describe.h"
#include "plant/in_step.h"
#include "registry/diagnosis/timing.h"

namespace fabric::diagnosis {
namespace {

using Words = std::pair<std::string, std::string>;  // what it does, and what to do

std::string on_air(const std::string& edit) {
  return fmt::format("set {} in the plant file and run `fabric apply`, which takes effect on air", edit);
}

std::string describe_amount(std::chrono::milliseconds amount) {
  return amount < 10s ? describe_ms(amount) : fmt::format("{} s", amount / 1s);
}

Words wrong_format(const Flow& flow, const std::string& sent) {
  return {fmt::format("comes as {}, but the source takes {}", sent, describe(flow.format)),
          fmt::format("set the sender to {}; it then plays by itself", describe(flow.format))};
}

Words wrong_type(const Flow& flow, std::int64_t type) {
  if (!flow.input) {
    return {fmt::format("comes with payload type {}, which is not that of its SDP", type),
            "connect the receiver again, with the sender's present SDP"};
  }
  return {fmt::format("comes with payload type {}, but the source takes {}", type, flow.input->payload_type),
          fmt::format("send payload type {}, or {}", flow.input->payload_type,
                      on_air(fmt::format("the level's payload_type = {}", type)))};
}

Words mistimed(const Flow& flow, bool early, std::chrono::milliseconds amount) {
  if (flow.locked_within && (early || amount > flow.input_buffer + 1s)) {
    return {fmt::format("is stamped up to {} {} plant time, though it is declared to be locked",
                        describe_amount(amount), early ? "ahead of" : "behind"),
            "lock the sender to the plant's time, which is TAI, and check its SDP's mediaclk; or take "
            "locked_within off the source"};
  }
  const std::string cause = fmt::format(
      "comes up to {} {}, and its input_buffer is {}", describe_amount(amount),
      early ? "ahead of the rest of its source, or of real time" : "late", describe_ms(flow.input_buffer));
  const std::string steady = "make the sender keep to real time, with picture and sound together";
  if (amount > timing::kLongestAdvisedBuffer) return {cause, steady};
  const std::int64_t enough = std::min(amount + amount / 2, timing::kLongestAdvisedBuffer).count();
  return {cause, fmt::format("{}; or {}", on_air(fmt::format("the source's input_buffer = \"{}ms\"", enough)),
                             steady)};
}

Words words_for(const Flow& flow, InputTrouble trouble) {
  const std::int64_t detail = trouble.detail;
  switch (trouble.fault) {
    case InputFault::wrong_picture: {
      const SentPicture sent = SentPicture::unpack(detail);
      if (flow.format.codec == Codec::h264)
        return wrong_format(flow, fmt::format("{}x{}", sent.width, sent.height));
      return wrong_format(flow, fmt::format("{}x{}{} {}-bit", sent.width, sent.height,
                                            sent.interlaced ? 'i' : 'p', sent.depth));
    }
    case InputFault::not_intra:
      return {"has frames that are not IDR pictures, so it cannot be cut on every frame and is refused",
              "set its encoder to intra-only, as with ffmpeg's -g 1; it then plays by itself"};
    case InputFault::no_parameter_sets:
      return {"has not sent the SPS and PPS that its frames need, so no receiver could decode them",
              "have its sender repeat them with each frame, as with ffmpeg's -bsf:v h264_mp4toannexb "
              "or rtph264pay's config-interval=-1"};
    case InputFault::oversized_frame:
      return {
          fmt::format("has frames that need up to {} Mbit/s, but the source takes {}, so they are dropped",
                      detail, describe(flow.format)),
          fmt::format("limit each frame at its encoder, as with ffmpeg's -maxrate {} -bufsize {}; or raise "
                      "max_bit_rate, at the source and its destinations",
                      flow.format.max_bit_rate, 8 * flow.format.rated_frame_bytes())};
    case InputFault::malformed_frame:
      return {fmt::format("has frames that are not one whole {} picture each, so they are dropped",
                          names_of(flow.format.codec).title),
              "check its sender's codec, and that it sends each picture under one timestamp"};
    case InputFault::wrong_sampling:
      return {
          "comes with another sampling or depth, such as RGB or 4:2:0, but the fabric carries only 4:2:2",
          fmt::format("set the sender to YCbCr 4:2:2, {}; it then plays by itself", describe(flow.format))};
    case InputFault::wrong_sound:
      return wrong_format(flow, fmt::format("sound of {} bytes a sample over all its channels", detail));
    case InputFault::wrong_sample_rate:
      return {fmt::format("comes at {:g} kHz, but the fabric carries only 48 kHz",
                          static_cast<double>(detail) / 1000),
              "set the sender to 48 kHz; it then plays by itself"};
    case InputFault::wrong_rate:
      // No whole number of ticks gives 59.94.
      return wrong_format(
          flow, fmt::format("{:.4g} frames/s",
                            double{kVideoClockRate} /
                                (detail == 1501 || detail == 1502 ? 1501.5 : static_cast<double>(detail))));
    case InputFault::unreadable:
      return wrong_format(flow, "packets of another size, format or encoding");
    case InputFault::wrong_type:
      return wrong_type(flow, detail);
    case InputFault::filtered:
      return {
          fmt::format("comes from {}.{}.{}.{}, which its source filter does not include, so it is dropped",
                      detail >> 24 & 0xFF, detail >> 16 & 0xFF, detail >> 8 & 0xFF, detail & 0xFF),
          "if that is its sender, as behind a NAT, put that address in the SDP's source filter or the "
          "receiver's source_ip"};
    case InputFault::unrelated:
      return {
          "has neither timestamps nor RTCP reports that relate it to its picture, so it is muted beside that",
          "have its sender stamp both from one clock or send RTCP, or set sync_by_arrival = true in the "
          "plant file"};
    case InputFault::stranger:
      return {fmt::format(
                  "comes from a new sender at {}.{}.{}.{}, which may not be the one that it has taken, so "
                  "it is dropped",
                  detail >> 24 & 0xFF, detail >> 16 & 0xFF, detail >> 8 & 0xFF, detail & 0xFF),
              "see that its own sender is registered, and that no other is registered for the same port"};
    case InputFault::other_sender:
      return {
          fmt::format("gets packets from {}.{}.{}.{} that are another sender's, by their address or SSRC, so "
                      "they are dropped",
                      detail >> 24 & 0xFF, detail >> 16 & 0xFF, detail >> 8 & 0xFF, detail & 0xFF),
          "start its own sender. If that is its address, connect it on another port, or "
          "disconnect it and connect it with no sender_id"};
    case InputFault::early:
    case InputFault::late:
      return mistimed(flow, trouble.fault == InputFault::early,
                      std::chrono::milliseconds{std::clamp<std::int64_t>(detail, 0, 100'000'000)});
    case InputFault::lossy:
      return {
          "loses packets before it reaches the node",
          "mend the network from its sender; if the node counts socket_overflows, raise net.core.rmem_max"};
    case InputFault::vague:
      return {
          "is muted beside its picture, since the timestamps of one are too uneven or too new to place it to "
          "a sample",
          "have its sender send RTCP, or set sync_by_arrival = true in the plant file. It plays by itself "
          "if they are only new or jitter slightly, but not if they are rounded and its clock drifts"};
    case InputFault::jumped:
      return {
          "had a jump in its timestamps",
          "it plays on by itself; if this recurs, look at its sender's clock. If it stays marked, its lip "
          "sync is in doubt: restart the sender whose timestamps jumped"};
    case InputFault::slipped:
      return {"slipped, to stay in its input buffer or in step with its picture",
              "it plays on by itself; to stop that, lock its sender to the plant's time"};
    case InputFault::unlike_legs:
      return {fmt::format("comes on two legs that carry different content, so leg {} is not used", detail),
              "check that both legs are from one sender, and that the right one is on air"};
    case InputFault::weak_leg:
      return {fmt::format("comes on two legs, and leg {} is dead, late or losing packets", detail),
              "mend that leg's network, or its output at the sender"};
    default:
      return {
          "is declared to be locked, but its timestamps are off the frame grid, early, or have stepped, so "
          "its alignment is only assumed",
          "lock its sender to the plant's time with no phase offset, and start its streams again"};
  }
}

}  // namespace

Finding explain_input(const Plant& plant, FlowId flow, InputTrouble trouble) {
  auto [does, remedy] = words_for(plant.flows[flow], trouble);
  return {.hop = plant.processes[plant.flows[flow].node].name,
          .cause = fmt::format("{} {}", describe_flow(plant, flow), does),
          .remedy = std::move(remedy)};
}

Finding explain_out_of_step(const Plant& plant, std::span<const FlowId> route, std::size_t level) {
  const auto is_known = [&](FlowId flow) { return plant.has_flow(flow); };
  const std::string cause =
      "nothing shows that it is in step with what is played with it, and one of the two is a foreign stream";
  const FlowId marked = route[level];
  if (!is_known(marked)) return {.cause = cause, .remedy = lip_sync_remedy(false)};
  const FlowId first = *std::ranges::find_if(route, is_known);
  const std::string remedy = floats(plant.flows[first]) || floats(plant.flows[marked])
                                 ? lip_sync_remedy(are_placed_together(plant, first, marked))
                                 : "have each locked camera capture on the frame grid, with no phase offset";
  if (!plant.is_open_spare(first) || !plant.is_open_spare(marked)) return {.cause = cause, .remedy = remedy};
  return {.cause = cause,
          .remedy =
              "if others play it with another picture, connect the stream to this receiver with IS-05, so "
              "that it gets a spare of its own. Otherwise " +
              remedy};
}

}  // namespace fabric::diagnosis
