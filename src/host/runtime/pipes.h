// A process's pipes, to and from neighbours that share its host, address, user, and network and time
// namespaces.
//
// The reader of each makes it, and offers it over a local socket, which then only tells each of the other's
// end. Until a link has a pipe, and whenever it loses one, it uses UDP.
#pragma once

#include <list>

#include "host/runtime/doorbell.h"
#include "host/runtime/layout.h"
#include "host/runtime/local_socket.h"
#include "host/runtime/pipe.h"

namespace fabric::runtime {

// As far as the plant file tells.
bool may_be_piped(const Plant& plant, LinkId id, std::span<const LinkId> udp_links);

class Pipes {
 public:
  using Take = std::function<void(PortId port, TrueTime came, const PipeReader::Batch& batch)>;

  // `bell` is an eventfd that ends this process's sleep.
  Pipes(int bell, Take take, std::vector<LinkId> udp_links = {});

  void take_edition(const Plant& plant, ProcessId self, const PortLayout& layout);

  // False if the link must use its socket.
  bool send(PortId port, Traffic traffic, Datagrams datagrams);

  TrunkRoom lend(PortId port, Traffic traffic);  // none if the link must use its socket

  void receive();
  void receive(PortId port, TrueTime by);  // what must go before a datagram that came then

  bool may_sleep(TrueTime until, bool wakes_for_live);  // false if what should wake it has come

  // A successor gets a node's sockets and not its pipes, so these are closed for a hand-over.
  void set_open(bool open) { doorbell_.set_open(open); }

  int descriptor() const { return events_.get(); }  // readable when a neighbour has come or gone
  void meet_neighbours();                           // for then
  void tend();                                      // about once a second, while on air

  std::size_t sending() const;  // links
  bool has_every_link() const { return reading_ >= links_; }
  std::uint64_t overflows() const;

 private:
  struct In {
    PipeReader reader;
    LocalSocket line;
  };
  struct Out {
    Doorbell* doorbell;
    PipeWriter writer;
    LocalSocket line;
    std::shared_ptr<Mapping> doorbell_memory;
    Descriptor bell;
  };
  struct End {
    std::unique_ptr<Out> out;
    PortId peer_port = 0;
    Nanos delay{0};  // that is injected on the way out, at the least
    std::optional<In> in;
    std::string name;       // of this end: its link, address and port
    std::string peer_name;  // empty if the neighbour is elsewhere, or the link removed
    std::string peer_door;
  };
  struct Caller {
    LocalSocket line;
    std::vector<LocalSocket::Message> parts;  // of its offer
  };

  void watch(const LocalSocket& socket);
  void offer(End& end);
  void take_offer(Caller& caller);
  void drop_the_gone();

  int bell_;
  Take take_;
  std::vector<LinkId> udp_links_;
  Descriptor events_;
  Descriptor doorbell_file_;
  std::shared_ptr<Mapping> doorbell_memory_;
  Doorbell& doorbell_;
  std::string door_name_;
  std::optional<LocalSocket> door_;
  std::list<Caller> callers_;
  std::vector<End> ends_;  // by port
  std::size_t links_ = 0;  // that are not removed
  std::size_t reading_ = 0;
  std::uint64_t earlier_overflows_ = 0;
  bool offers_due_ = false;
  bool warned_ = false;
};

}  // namespace fabric::runtime
