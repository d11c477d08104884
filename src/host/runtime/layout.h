// Where a plant's processes listen and keep their files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "host/faults/injector.h"
#include "plant/region.h"

namespace fabric::runtime {

// A process's UDP sockets come in sets, with one for each kind of Traffic.
inline constexpr std::size_t kChannels = 3;

// Where a replica serves each protocol that the plant file turns on.
struct PanelPorts {
  std::optional<std::uint16_t> swp08, videohub, tally;
};

// Processes take consecutive blocks of ports from the base, in the order of the plant's table. A block has
// one set of UDP ports, or several: the n-th link between two processes joins their n-th sets, so that a
// datagram's source address always names its link. HTTP and control use the block's first two TCP ports.
// The sets that later editions need follow all those, in the order of their links.
// In a plant with panels, each process has two more ports, after the first edition's blocks.
// A process that states its port has its block there, and leaves its place in the order unused, so that no
// other moves.
// Edition::port_offsets is stored, and overrides the first edition's places, so the order must never change.
class PortLayout {
 public:
  PortLayout(const Plant& plant, std::uint16_t base_port)  // throws if the ports do not fit, or clash
      : PortLayout(plant, base_port, false) {}

  std::uint16_t http_port(ProcessId process) const { return sets_[process][0]; }
  std::uint16_t control_port(ProcessId process) const { return sets_[process][0] + 1; }
  std::uint16_t udp_port(ProcessId process, std::size_t set, Traffic traffic) const {
    return sets_[process][set] + static_cast<std::size_t>(traffic);
  }

  PanelPorts panel_ports(const Plant& plant, ProcessId process) const;

  std::string url(const Plant& plant, ProcessId process, bool tls) const;

  std::size_t set_count(ProcessId process) const { return sets_[process].size(); }
  std::size_t set_of(LinkId link) const { return link_sets_[link]; }
  std::size_t port_count() const { return port_count_; }

  // Throws if the ports that processes state would clash, whatever the base.
  static void check_stated(const Plant& plant) { const PortLayout layout(plant, 1, true); }

  // The Edition::port_offsets with which each process of `file` has the ports that its namesake had in
  // `former`. What is new takes its place in the file's order if that is free, and else the first that is.
  static std::vector<std::uint32_t> inherit(const Plant& former, const Plant& file, std::uint16_t base_port);

 private:
  // Ports in a row: one of a process's sets, or its pair for panels.
  struct Lot {
    static constexpr std::size_t kPair = kMaxPorts;

    ProcessId process = 0;
    std::size_t set = 0;
    std::uint32_t offset = 0;

    std::uint32_t size() const { return set == kPair ? 2 : kChannels; }
  };

  PortLayout(const Plant& plant, std::uint16_t base_port, bool only_stated);
  void move_stated_blocks(const Plant& plant, bool only_stated);

  std::vector<std::vector<std::uint32_t>> sets_;  // by process: the first port of each
  std::vector<std::uint32_t> panel_pairs_;        // by process, in a plant with panels
  std::vector<Lot> lots_;                         // in the order that they were dealt
  std::size_t port_count_ = 0;
  std::vector<std::size_t> link_sets_;
};

// The first port of a process of any region, which is that of its web server.
std::uint32_t port_in_region(const RegionAddress& region, ProcessId id_at_home, std::uint16_t stated,
                             std::uint16_t base_port);

// The port that a node's plain RTP leaves from. A receiver takes a known SSRC from a new port for a collision
// (RFC 3550, 8.2), so it is the same at every start. It is among those that the kernel hands out, so it needs
// no room in the node's block.
std::uint16_t rtp_source_port(const Plant& plant, const PortLayout& layout, ProcessId node);

std::string url_at(const std::string& address, std::uint16_t port, bool tls);

// Throws, naming the port, if another program has one of this process's. It may hold some sets already.
void check_ports_free(const Plant& plant, const PortLayout& layout, ProcessId process,
                      std::size_t sets_held = 0);

inline bool share_host(const Process& a, const Process& b) {
  return a.host == b.host && a.address == b.address;
}

// Throws, naming the port, if a plain RTP input of `next` would have one of the plant's own. Or, on the host
// of `self`, one that another program has.
void check_input_ports(const Plant& running, const Plant& next, const PortLayout& layout, ProcessId self);

// A base from which the plant's ports are all free, for tests and drills. No other caller on this host is
// given any of them until this process ends, so they stay free while a plant starts or restarts.
std::uint16_t find_base_port(const Plant& plant);

inline std::filesystem::path ring_path(const std::filesystem::path& dir, const std::string& node) {
  return dir / "rings" / node;
}
inline std::string added_ring_name(const std::string& node, DestinationId destination) {
  return node + ':' + std::to_string(destination);
}
inline std::filesystem::path cue_board_path(const std::filesystem::path& dir) { return dir / "cues"; }
inline std::filesystem::path load_board_path(const std::filesystem::path& dir) { return dir / "loads"; }
inline std::filesystem::path data_path(const std::filesystem::path& dir, const std::string& process) {
  return dir / "data" / process;
}
inline std::filesystem::path log_path(const std::filesystem::path& dir, const std::string& process) {
  return dir / "logs" / (process + ".log");
}

}  // namespace fabric::runtime
