#include "lab/harness/real_wan.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <boost/endian/conversion.hpp>
#include <cassert>
#include <fstream>
#include <sstream>

#include "host/runtime/pin.h"
#include "host/runtime/true_clock.h"
#include "lab/harness/files.h"

namespace fabric::lab {
namespace {

// A thread carries about 4 Gbit/s, and the kernel deals out the links unevenly. One that is full would add a
// queue and losses of its own to the drill's weather.
std::size_t datagram_threads() { return std::max<std::size_t>(runtime::allowed_cpus().size() / 2, 4); }

// A search holds up all control. One for each of a crowd of callers would time them out, and bring others.
constexpr Nanos kRestFromSearching = 500ms;

thread_local bool in_own_network = false;

void run_ip(const std::string& commands) {
  FILE* ip = popen("ip -batch -", "w");
  if (ip != nullptr) std::fputs(commands.c_str(), ip);
  if (ip == nullptr || pclose(ip) != 0) throw std::runtime_error("`ip` could not set up the drill's network");
}

// A table of routes that has only this interface, whose packets the kernel takes though they are from itself.
std::string route_through(const std::string& name, int table) {
  const std::filesystem::path settings = "/proc/sys/net/ipv4/conf";
  for (const char* setting : {"route_localnet", "accept_local"}) write_file(settings / name / setting, "1");
  for (const char* each : {"all", name.c_str()}) write_file(settings / each / "rp_filter", "0");
  // The kernel tries the rules in turn for every packet, so one that comes back skips the hundreds that
  // divert.
  return fmt::format(
      "link set {0} up mtu 65535 txqueuelen 10000\nroute add default dev {0} src 127.0.0.1 table {1}\n"
      "rule add pref 50 iif {0} lookup local\n",
      name, table);
}

// What follows an IPv4 header, if there is this much of it. The kernel also sends IPv6 on a new interface.
std::optional<Bytes> transport_header(Bytes packet, std::size_t size) {
  if (packet.empty() || packet[0] >> 4 != 4) return std::nullopt;
  const std::size_t start = std::size_t{4} * (packet[0] & 0x0F);
  return start + size <= packet.size() ? std::optional{packet.subspan(start, size)} : std::nullopt;
}

std::pair<std::uint16_t, std::uint16_t> ports_in(Bytes header) {
  return {boost::endian::load_big_u16(header.data()), boost::endian::load_big_u16(&header[2])};
}

}  // namespace

void enter_own_network() {
  runtime::checked(unshare(CLONE_NEWNET),
                   "a \"wan\" between real processes needs a network namespace, and so root");
  in_own_network = true;
  // The rule for local addresses comes first unless it is moved.
  run_ip("link set lo up\nrule add pref 1000 lookup local\nrule del pref 0\n");
}

RealWan::RealWan(const Plant& plant, std::uint16_t base_port, std::uint64_t seed)
    : plant_(plant),
      layout_(plant, base_port),
      lines_(seed),
      datagrams_("datagrams", datagram_threads(), std::bind_front(&RealWan::pass_datagram, this)),
      segments_("segments", 1, std::bind_front(&RealWan::pass_segment, this)) {
  assert(in_own_network);
  datagrams_.pass_batches_whole(true);
  std::string commands = route_through("datagrams", 1) + route_through("segments", 2);
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    for (std::size_t set = 0; set < layout_.set_count(id); ++set) {
      for (const Traffic traffic : {Traffic::live, Traffic::urgent, Traffic::clock})
        udp_ports_[layout_.udp_port(id, set, traffic)] = id;
    }
    // No rule can tell who is calling, so all control takes the detour.
    control_ports_[layout_.control_port(id)] = id;
    for (const char* end : {"sport", "dport"})
      commands +=
          fmt::format("rule add pref 500 iif lo ipproto 6 {} {} lookup 2\n", end, layout_.control_port(id));
  }
  run_ip(commands);
}

void RealWan::follow(ProcessId process, pid_t pid) {
  const std::lock_guard lock(mutex_);
  pids_[process] = pid;
}

void RealWan::begin(const Wan& wan, TrueTime until) {
  if (wan.splits_batches()) datagrams_.pass_batches_whole(false);
  std::string commands;
  for (LinkId id = 0; id < plant_.links.size(); ++id) {
    const Link& link = plant_.links[id];
    if (!wan.parts(link.a, link.b) || !diverted_.insert(id).second) continue;
    const auto ports = [&](ProcessId end) {
      const std::uint16_t first = layout_.udp_port(end, layout_.set_of(id), Traffic::live);
      return fmt::format("{}-{}", first, first + runtime::kChannels - 1);
    };
    for (const auto& [from, to] : {std::pair{link.a, link.b}, std::pair{link.b, link.a}})
      commands += fmt::format("rule add pref 100 iif lo ipproto 17 sport {} dport {} lookup 1\n", ports(from),
                              ports(to));
  }
  run_ip(commands);
  const std::lock_guard lock(mutex_);
  lines_.add(wan, until);
  begun_ = true;
}

std::optional<TrueTime> RealWan::pass_datagram(Bytes packet) {
  const auto header = transport_header(packet, sizeof(Ports));
  if (!header) return std::nullopt;
  const auto [from, to] = ports_in(*header);
  const std::lock_guard lock(mutex_);
  return lines_.pass(udp_ports_.at(from), udp_ports_.at(to), runtime::true_now(), packet.size());
}

std::optional<TrueTime> RealWan::pass_segment(Bytes packet) {
  const auto header = transport_header(packet, sizeof(tcphdr));
  if (!header) return std::nullopt;
  const auto [source, destination] = ports_in(*header);
  if ((*header)[offsetof(tcphdr, th_flags)] == TH_SYN)
    callers_.erase({source, destination});  // ports are reused
  const auto from = owner_of({source, destination});
  const auto to = owner_of({destination, source});
  const std::lock_guard lock(mutex_);
  return from && to ? lines_.pass(*from, *to, runtime::true_now(), packet.size()) : runtime::true_now();
}

std::optional<ProcessId> RealWan::owner_of(Ports connection) {
  if (const auto called = control_ports_.find(connection.first); called != control_ports_.end())
    return called->second;
  if (begun_ && !callers_.contains(connection) && runtime::true_now() >= next_search_) {
    find_callers();
    next_search_ = runtime::true_now() + kRestFromSearching;
  }
  const auto caller = callers_.find(connection);
  return caller != callers_.end() ? std::optional{caller->second} : std::nullopt;
}

// The kernel picks a caller's port. proc(5) gives each connection's socket, and each process's sockets.
void RealWan::find_callers() {
  std::map<std::string, Ports> sockets;
  std::ifstream table("/proc/thread-self/net/tcp");
  std::string line;
  for (std::getline(table, line); std::getline(table, line);) {
    std::array<std::string, 10> columns;
    std::istringstream row(line);
    for (std::string& column : columns) row >> column;
    const auto port = [](const std::string& end) {
      return std::stoi(end.substr(end.find(':') + 1), nullptr, 16);
    };
    sockets["socket:[" + columns[9] + "]"] = {port(columns[1]), port(columns[2])};
  }
  std::unique_lock lock(mutex_);
  const std::map<ProcessId, pid_t> pids = pids_;
  lock.unlock();
  for (const auto& [id, pid] : pids) {
    std::error_code ended;
    std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", pid), ended);
    for (; file != std::filesystem::directory_iterator(); file.increment(ended)) {
      const auto socket = sockets.find(read_symlink(file->path(), ended));
      if (socket != sockets.end()) callers_[socket->second] = id;
    }
  }
}

}  // namespace fabric::lab
