// Reads one node's output ring onto the tapes of its destinations.
#pragma once

#include <functional>
#include <mutex>

#include "lab/judge/inspector.h"

namespace fabric::lab {

// One thread may call look while others call read. Looking is light, so its times stay true while the
// reader is behind.
class RingReader {
 public:
  // `tapes` has one for each destination of the plant. The ring must hold `count` of them. So has
  // `twins_tapes`, if any has a twin.
  RingReader(const Plant& plant, ProcessId node, std::size_t count, std::span<Tape> tapes,
             std::atomic<Nanos>& true_lead, std::span<Tape> twins_tapes = {});

  // Until this is called there is nothing to see. Later calls do nothing.
  void attach(Bytes ring) {
    if (attached_) return;
    ring_ = ring;
    attached_ = true;
  }

  // Notes which frames have appeared. The clock is read after the heads.
  void look(const std::function<TrueTime()>& clock);

  // As good as a look that found nothing.
  void unchanged_until(TrueTime time) { last_look_ = time; }

  // Inspects the frames noted, unless another thread has the lock.
  void read();

  // Hold it to use this node's tapes while they are being written.
  std::unique_lock<std::mutex> lock() const { return std::unique_lock(mutex_); }

  // Whether the ring's header or entries contradict the plant.
  bool malformed() const { return malformed_; }

 private:
  static constexpr std::size_t kSightings = 16;

  struct Output {
    Bytes slots;
    std::size_t slot_bytes = 0;
    std::size_t slot_count = 0;
    Tape* tape = nullptr;
    std::size_t level_count = 0;
    Flaw gap = Flaw::skipped;

    Bytes slot(std::uint64_t write) const {
      return slots.subspan(write % slot_count * slot_bytes, slot_bytes);
    }
  };

  struct Unread {
    std::size_t output = 0;
    std::uint64_t write = 0;
  };

  struct Noted {
    std::atomic<TrueTime> seen;
    std::atomic<TrueTime> looked_before;
  };

  bool open();
  bool fits(const RingEntry& entry) const;
  Noted& sighting(Unread frame) {
    return sightings_[frame.write % kSightings * heads_.size() + frame.output];
  }
  void list_unread();
  Bytes slot_at(std::uint64_t offset) const;
  bool find_holders(Bytes slot, std::size_t levels);
  void read_frame(Unread frame);

  const Plant& plant_;
  ProcessId node_;
  Bytes ring_;
  std::span<Tape> tapes_;
  std::span<Tape> twins_tapes_;
  std::atomic<Nanos>& true_lead_;

  std::atomic<bool> attached_ = false;
  std::atomic<bool> open_ = false;
  std::atomic<bool> malformed_ = false;
  std::size_t heads_offset_ = 0;
  std::vector<Output> outputs_;
  std::vector<Inspector> inspectors_;
  std::vector<std::uint64_t> read_;  // writes, by output
  std::vector<Unread> unread_;
  std::vector<Bytes> holders_;  // of the frame being read, by level, in a ring of layout 2
  std::vector<std::uint64_t> holders_sequences_;
  bool shares_ = false;

  TrueTime last_look_;
  std::vector<std::uint64_t> heads_;
  std::vector<std::atomic<std::uint64_t>> noted_heads_;
  std::vector<Noted> sightings_;
  std::atomic<bool> news_ = false;
  mutable std::mutex mutex_;
};

}  // namespace fabric::lab
