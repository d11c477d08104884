#include "host/runtime/pipes.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <bit>

#include "host/runtime/true_clock.h"
#include "plant/networks.h"
#include "plant/region.h"

namespace fabric::runtime {
namespace {

constexpr int kPipeLayout = 1;  // processes that differ in it use sockets
constexpr std::size_t kOfferParts = 3;

Nanos monotonic(TrueTime time) { return time.time_since_epoch() - time_anchor(); }

// Stamps are by the monotonic clock, which each time namespace sets for itself.
std::string time_namespace() {
  std::error_code none;  // in a kernel that has no such thing
  return std::filesystem::read_symlink("/proc/self/ns/time", none);
}

}  // namespace

bool may_be_piped(const Plant& plant, LinkId id, std::span<const LinkId> udp_links) {
  const Link& link = plant.links[id];
  if (std::ranges::find(udp_links, id) != udp_links.end()) return false;
  if (link.removed || is_tie_line(plant, link)) return false;  // a pipe is named by ids
  const Process& a = plant.processes[link.a];
  const Process& b = plant.processes[link.b];
  return a.host == b.host && interface_on(a, link).address == interface_on(b, link).address;
}

Pipes::Pipes(int bell, Take take, std::vector<LinkId> udp_links)
    : bell_(bell),
      take_(std::move(take)),
      udp_links_(std::move(udp_links)),
      events_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot open an epoll set")),
      doorbell_file_(make_unnamed_memory("fabric-doorbell", sizeof(Doorbell))),
      doorbell_memory_(map_unnamed_memory(doorbell_file_.get(), sizeof(Doorbell))),
      doorbell_(*reinterpret_cast<Doorbell*>(doorbell_memory_->bytes().data())) {
  set_open(true);
}

void Pipes::take_edition(const Plant& plant, ProcessId self, const PortLayout& layout) {
  const Process& process = plant.processes[self];
  const std::string doors = fmt::format("fabric/pipes-{}/{}", kPipeLayout, time_namespace());
  const auto door_of = [&](ProcessId id) {
    return fmt::format("{}/{}:{}", doors, plant.processes[id].address, layout.http_port(id));
  };
  if (door_name_.empty()) door_name_ = door_of(self);
  ends_.resize(process.ports.size());
  links_ = 0;
  for (PortId id = 0; id < ends_.size(); ++id) {
    const Port& port = process.ports[id];
    const Link& link = plant.links[port.link];
    End& end = ends_[id];
    links_ += link.removed ? 0 : 1;
    if (!may_be_piped(plant, port.link, udp_links_)) {
      end.out.reset();  // a removed link empties by UDP
      end.peer_name.clear();
      continue;
    }
    const std::string address = interface_on(process, link).address;
    // A newcomer may have a removed process's ports, but never its link's id.
    const auto name_of = [&](ProcessId at) {
      return fmt::format("{}/{}:{}", port.link, address,
                         layout.udp_port(at, layout.set_of(port.link), Traffic::live));
    };
    end.peer_port = port.peer_port;
    end.delay = (link.a == self ? link.injected.a_to_b : link.injected.b_to_a).delay;
    end.name = name_of(self);
    end.peer_name = name_of(port.peer);
    end.peer_door = door_of(port.peer);
  }
}

bool Pipes::send(PortId port, Traffic traffic, Datagrams datagrams) {
  const End& end = ends_[port];
  if (!end.out || !end.out->doorbell->is_open()) return false;
  const Nanos now = monotonic(true_now());
  if (end.out->writer.write(traffic, datagrams, now))
    end.out->doorbell->ring(end.peer_port, traffic, now + end.delay, end.out->bell.get());
  return true;
}

TrunkRoom Pipes::lend(PortId port, Traffic traffic) {
  const End& end = ends_[port];
  return end.out && end.out->doorbell->is_open() ? end.out->writer.lend(traffic) : TrunkRoom{};
}

void Pipes::receive() {
  for (std::uint64_t ports = doorbell_.answer(); ports != 0; ports &= ports - 1)
    receive(std::countr_zero(ports), TrueTime::max());
}

// A writer that never stops must leave the machine time to poll. It will have rung again.
void Pipes::receive(PortId port, TrueTime by) {
  if (port >= ends_.size()) return;
  std::optional<In>& in = ends_[port].in;
  for (std::size_t count = 0; in && count < pipe::kEntries; ++count) {
    const auto batch = in->reader.read(monotonic(by));
    if (!batch) return;
    take_(port, TrueTime{batch->stamp + time_anchor()}, *batch);
  }
}

bool Pipes::may_sleep(TrueTime until, bool wakes_for_live) {
  return doorbell_.may_sleep(monotonic(until), wakes_for_live);
}

// By edge, so that a caller who cannot be accepted, for want of files, does not keep the process awake.
void Pipes::watch(const LocalSocket& socket) {
  epoll_event event{.events = EPOLLIN | EPOLLET};
  checked(epoll_ctl(events_.get(), EPOLL_CTL_ADD, socket.descriptor(), &event), "cannot watch a socket");
}

void Pipes::offer(End& end) {
  if (end.in || end.peer_name.empty()) return;
  std::optional<LocalSocket> line = LocalSocket::connect_by_name(end.peer_door);
  if (!line) return;
  const Descriptor file = make_unnamed_memory("fabric-pipe", pipe::kBytes);
  PipeReader reader(file.get());
  watch(*line);
  for (const int part : {file.get(), doorbell_file_.get(), bell_}) {
    if (!line->send(end.peer_name + '>' + end.name, part)) return;
  }
  end.in = In{std::move(reader), std::move(*line)};
  ++reading_;
}

void Pipes::take_offer(Caller& caller) {
  const auto end = std::ranges::find(ends_, caller.parts[0].text,
                                     [](const End& each) { return each.name + '>' + each.peer_name; });
  if (end == ends_.end() || end->peer_name.empty() || caller.parts[2].file.get() < 0) return;
  const auto memory = map_unnamed_memory(caller.parts[1].file.get(), sizeof(Doorbell));
  end->out = std::make_unique<Out>(Out{reinterpret_cast<Doorbell*>(memory->bytes().data()),
                                       PipeWriter(caller.parts[0].file.get()), std::move(caller.line), memory,
                                       std::move(caller.parts[2].file)});
  offer(*end);
}

// Nothing follows an offer, so a line is readable only once its other end has gone.
void Pipes::drop_the_gone() {
  for (PortId port = 0; port < ends_.size(); ++port) {
    End& end = ends_[port];
    if (end.out && is_readable(end.out->line.descriptor())) end.out.reset();
    if (!end.in || !is_readable(end.in->line.descriptor())) continue;
    earlier_overflows_ += end.in->reader.overflows();
    receive(port, TrueTime::max());
    end.in.reset();
    --reading_;
  }
}

void Pipes::meet_neighbours() try {
  std::array<epoll_event, 64> events;
  while (std::cmp_equal(epoll_wait(events_.get(), events.data(), events.size(), 0), events.size())) {
  }
  drop_the_gone();
  if (!door_ && (door_ = LocalSocket::listen_by_name(door_name_))) watch(*door_);
  if (!door_) return;  // a predecessor has it still
  for (std::size_t count = 0; count < events.size() && is_readable(door_->descriptor()); ++count) {
    if (std::optional<LocalSocket> line = door_->accept(); line && line->peer_user() == geteuid())
      watch(callers_.emplace_back(Caller{std::move(*line)}).line);
  }
  for (auto each = callers_.begin(); each != callers_.end();) {
    if (!is_readable(each->line.descriptor())) {
      ++each;
      continue;
    }
    std::optional<LocalSocket::Message> part = each->line.receive(0ns);
    if (part) each->parts.push_back(std::move(*part));
    if (part && each->parts.size() < kOfferParts) continue;
    Caller caller = std::move(*each);
    each = callers_.erase(each);
    if (part) take_offer(caller);
  }
  if (!std::exchange(offers_due_, false)) return;
  for (End& end : ends_) offer(end);
} catch (const std::system_error& error) {
  if (!std::exchange(warned_, true)) spdlog::warn("a link within this host uses UDP: {}", error.what());
}

// Offers are made only here and in return for one, so that one which is refused is not repeated at once.
void Pipes::tend() {
  for (End& end : ends_) {
    if (end.out) end.out->writer.tend();
    offers_due_ |= !end.in && !end.peer_name.empty();
  }
  if (offers_due_) meet_neighbours();
}

std::size_t Pipes::sending() const {
  return std::ranges::count_if(ends_, [](const End& end) { return end.out && end.out->doorbell->is_open(); });
}

std::uint64_t Pipes::overflows() const {
  std::uint64_t count = earlier_overflows_;
  for (const End& end : ends_) count += end.in ? end.in->reader.overflows() : 0;
  return count;
}

}  // namespace fabric::runtime
