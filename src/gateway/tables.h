// What libavformat does not tell of a transport stream's programme maps (PMTs). It does no I/O.
//
// It keeps the first codec that it saw on a PID, and does not know every kind of sound for sound.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/io/bytes.h"

namespace fabric::gateway {

inline constexpr int kTsBytes = 188;
inline constexpr std::uint8_t kTsSync = 0x47;
inline constexpr std::uint8_t kSpliceTable = 0xFC, kSpliceType = 0x86;  // SCTE 35

class Tables {
 public:
  void take(Bytes bytes);  // the stream, in pieces of any size

  bool is_sound(int programme, int pid) const;
  bool is_unnamed(int programme, int pid) const;  // private data, of which the map says nothing more

  // The SCTE 35 sections of every PID, until the caller erases them.
  struct Splice {
    int pid = 0;
    std::vector<std::uint8_t> section;
  };
  std::deque<Splice>& splices() { return splices_; }
  bool has_splices(int programme, int pid) const;

  // The programmes in which a PID has changed its codec, since they were last forgotten.
  const std::set<int>& recoded() const { return recoded_; }
  void forget_recoded() { recoded_.clear(); }

 private:
  struct Coding {
    std::uint8_t type = 0;
    std::uint32_t detail = 0;  // what its descriptors call private data

    bool operator==(const Coding&) const = default;
  };

  void take_packet(Bytes packet);
  void take_sections(int pid, Bytes more);
  void take_map(Bytes section);

  std::vector<std::uint8_t> unread_;                   // less than a packet
  std::map<int, std::vector<std::uint8_t>> sections_;  // unfinished, by PID
  std::map<std::pair<int, int>, Coding> codings_;      // by programme and PID
  std::set<int> recoded_;
  std::deque<Splice> splices_;
};

}  // namespace fabric::gateway
