// The programs that a router attaches to its network interfaces. See kernel_forwarding.h.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "base/wire/forwarding_table.h"
#include "host/runtime/kernel_port.h"

#define SHARED_ARRAY(name, Value, count) \
  struct {                               \
    __uint(type, BPF_MAP_TYPE_ARRAY);    \
    __uint(map_flags, BPF_F_MMAPABLE);   \
    __uint(max_entries, count);          \
    __type(key, __u32);                  \
    __type(value, Value);                \
  } name SEC(".maps")
SHARED_ARRAY(rows, struct TableRow, kTableRows);
SHARED_ARRAY(ports, struct KernelPort, kKernelPorts);

struct Headers {
  struct iphdr ip;
  struct udphdr udp;
};

enum {
  kCarryOn = TC_ACT_UNSPEC,  // as if there were no program
  kUdpSumAt = ETH_HLEN + __builtin_offsetof(struct Headers, udp.check),
  kPayloadAt = ETH_HLEN + sizeof(struct Headers),
  kRewritten = __builtin_offsetof(struct Headers, udp.len),
  kFragmentBits = 0x3FFF,
};

static __always_inline int read_udp(struct __sk_buff* packet, struct Headers* headers) {
  return packet->protocol == bpf_htons(ETH_P_IP) && !packet->vlan_present &&
         bpf_skb_load_bytes(packet, ETH_HLEN, headers, sizeof *headers) == 0 &&
         headers->ip.ihl == sizeof headers->ip / 4 && headers->ip.protocol == IPPROTO_UDP &&
         (headers->ip.frag_off & bpf_htons(kFragmentBits)) == 0;
}

static __always_inline __u16 sum_of(struct iphdr* ip) {
  __u32 sum = bpf_csum_diff(0, 0, (__be32*)ip, sizeof *ip, 0);
  sum = (sum & 0xFFFF) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

// UDP's checksum is adjusted and not made afresh, so a datagram that came damaged is still seen to be.
static __always_inline long rewrite(struct __sk_buff* packet, struct Headers* now, struct Headers* next) {
  next->ip.check = 0;
  next->ip.check = sum_of(&next->ip);
  const __s64 hosts = bpf_csum_diff(&now->ip.saddr, 8, &next->ip.saddr, 8, 0);
  const __s64 udp_ports = bpf_csum_diff((__be32*)&now->udp, 4, (__be32*)&next->udp, 4, 0);
  *now = *next;
  return bpf_skb_store_bytes(packet, ETH_HLEN, next, kRewritten, 0) ||
         bpf_l4_csum_replace(packet, kUdpSumAt, 0, hosts, BPF_F_PSEUDO_HDR | BPF_F_MARK_MANGLED_0) ||
         bpf_l4_csum_replace(packet, kUdpSumAt, 0, udp_ports, BPF_F_MARK_MANGLED_0);
}

struct Fanout {
  struct __sk_buff* packet;
  __u64 ports;
  __u32 copy;
  __u32 last_interface;    // by which the packet itself leaves, after its clones
  struct Headers headers;  // as they now stand
};

// It leaves from the router's clock port, which tells the neighbour that no gate has seen its stamps.
static long send_by_next_port(__u64 turn, struct Fanout* fanout) {
  if (fanout->ports == 0) return 1;
  const __u32 number = __builtin_popcountll((fanout->ports & -fanout->ports) - 1);
  fanout->ports &= fanout->ports - 1;
  const struct KernelPort* port = bpf_map_lookup_elem(&ports, &number);
  if (!port) return 1;
  struct Headers next = fanout->headers;
  next.ip.tos = port->type_of_service;
  next.ip.saddr = port->own_host;
  next.ip.daddr = port->peer_host;
  next.udp.source = port->own_clock;
  next.udp.dest = port->peer_live;
  if (bpf_skb_store_bytes(fanout->packet, 0, port->macs, sizeof port->macs, 0) ||
      rewrite(fanout->packet, &fanout->headers, &next))
    return 1;
  if (fanout->ports == 0 && !fanout->copy) {
    fanout->last_interface = port->interface;
  } else {
    bpf_clone_redirect(fanout->packet, port->interface, 0);
  }
  return 0;
}

SEC("tc") int forward(struct __sk_buff* packet) {
  struct Headers came = {0};
  if (packet->pkt_type != PACKET_HOST || !read_udp(packet, &came)) return kCarryOn;
  struct TableWalk walk = {packet, kPayloadAt, packet->len, packet->gso_size};
  if (walk.segment == 0) walk.segment = walk.end;
  if (!table_begin(&walk)) return kCarryOn;
  const __u32 place = walk.stream % kTableRows;
  struct TableRow* row = bpf_map_lookup_elem(&rows, &place);
  if (!row) return kCarryOn;

  __u64 route = table_read(&row->route);
  const __u32 number = table_port(route);
  struct KernelPort* from = bpf_map_lookup_elem(&ports, &number);
  if (!from || packet->ifindex != from->interface || came.ip.saddr != from->peer_host ||
      came.ip.daddr != from->own_host || came.udp.dest != from->own_live ||
      (came.udp.source != from->peer_live && came.udp.source != from->peer_clock) ||
      bpf_ntohs(came.ip.tot_len) != packet->len - ETH_HLEN || came.ip.ttl <= 1 ||
      bpf_ktime_get_ns() >= from->lease_until)
    return kCarryOn;

  struct Fanout fanout = {packet, table_pass(row, &route, &walk, came.udp.source == from->peer_live)};
  if (fanout.ports == 0) return kCarryOn;
  const __u32 cpu = bpf_get_smp_processor_id() + 1;
  if (from->forwarded_on != cpu) from->forwarded_on = cpu;  // other CPUs read this line of the cache
  fanout.copy = route & kRouteCopy;
  fanout.headers = came;
  --fanout.headers.ip.ttl;  // so that nothing can circle for long while paths change
  __u8 macs[2 * ETH_ALEN] = {0};
  bpf_skb_load_bytes(packet, 0, macs, sizeof macs);
  bpf_loop(kKernelPorts, send_by_next_port, &fanout, 0);
  if (!fanout.copy) return fanout.last_interface ? bpf_redirect(fanout.last_interface, 0) : TC_ACT_SHOT;

  // The neighbour never sends from its urgent port to the live one, so that marks the router's copy.
  came.udp.source = from->peer_urgent;
  if (bpf_skb_store_bytes(packet, 0, macs, sizeof macs, 0)) return TC_ACT_SHOT;
  return rewrite(packet, &fanout.headers, &came) ? TC_ACT_SHOT : kCarryOn;
}

struct Departure {
  struct __sk_buff* packet;
  struct Headers headers;
};

static long note_if_by(__u64 turn, struct Departure* departure) {
  const __u32 number = turn;
  struct KernelPort* port = bpf_map_lookup_elem(&ports, &number);
  if (!port || port->own_live == 0) return 1;
  const struct Headers* headers = &departure->headers;
  if (headers->udp.source != port->own_live || headers->udp.dest != port->peer_live ||
      headers->ip.saddr != port->own_host || headers->ip.daddr != port->peer_host)
    return 0;
  bpf_skb_load_bytes(departure->packet, 0, port->macs, sizeof port->macs);
  port->interface = departure->packet->ifindex;
  port->type_of_service = headers->ip.tos;
  port->seen_at = bpf_ktime_get_ns();
  return 1;
}

// Media leaves as the router's own datagrams do. So the host's routes and rules hold for it, and where the
// host encrypts, translates or drops those datagrams, none is seen here and the kernel forwards nothing.
SEC("tc") int watch(struct __sk_buff* packet) {
  struct Departure departure = {packet};
  if (packet->ingress_ifindex == 0 && read_udp(packet, &departure.headers))
    bpf_loop(kKernelPorts, note_if_by, &departure, 0);
  return kCarryOn;
}
