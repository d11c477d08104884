// The table by which a router's kernel forwards big flows, and what is done with it for each batch. This is C
// as well as C++, since the kernel's program and the simulator both run it. The router writes a row's route
// and ports, and the kernel the rest. See journal/kernel-forwarding.md.
#pragma once

#include <linux/types.h>

#ifdef __bpf__
#define TABLE_FUNCTION static __always_inline
#define TABLE_LOAD(batch, at, to, size) bpf_skb_load_bytes(batch, at, to, size)
#define TABLE_REPEAT(most, step, walk) bpf_loop(most, step, walk, 0)
#else
#include <cstring>
#define TABLE_FUNCTION inline
#define TABLE_LOAD(batch, at, to, size) std::memcpy(to, static_cast<const __u8*>(batch) + (at), size)
#define TABLE_REPEAT(most, step, walk) \
  for (__u32 turn = 0; turn < (most) && step(turn, walk) == 0;) ++turn
namespace fabric::wire {
#endif

enum {
  kTableRows = 8191,  // a prime. A stream whose row another has takes the ordinary path
  kTableMostSteps = 4096,

  // A route is: stream + 1 | the port that it must come by 7 | copy 1
  kRouteStreamShift = 8,
  kRouteCopy = 1,  // the router gets the batch too

  kNextCountShift = 33,  // the count shares a word with the number, so that the two always agree

  // As in trunk.h.
  kTableLiveKind = 1,
  kTableBigBit = 1 << 11,
  kTableStreamShift = 12,
  kTableLabelBytes = 20,
  kTableTagBytes = 5,
  kTableStampBytes = 11,
};

struct TableRow {
  __u64 route;
  __u64 ports;         // a mask of those that the kernel sends it by
  __u64 next;          // packets that came 31 | 1 | the number after that of the newest 32
  __u64 claim;         // the first eight bytes of the newest stamp, as they lie
  __u64 confirmation;  // its last three, and above them table_check
  __u64 packets;       // that came, and of which the router got no copy
  __u64 bytes;         // likewise
  __u64 bytes_sent;
};

// Over the labels of a batch, which lies in `batch` from `at` to `end`.
struct TableWalk {
  const void* batch;
  __u32 at;
  __u32 end;
  __u32 segment;

  __u32 datagram_end;
  __u32 stream;
  __u32 packets;
  __u32 next;
  __u32 stamp_at;
  __u32 whole;  // every datagram was live, sound and of that stream
};

TABLE_FUNCTION __u32 table_word(const __u8* at) {
  return (__u32)at[0] << 24U | (__u32)at[1] << 16U | (__u32)at[2] << 8U | at[3];
}

TABLE_FUNCTION __u64 table_read(const volatile __u64* word) { return *word; }

TABLE_FUNCTION __u32 table_port(__u64 route) { return route >> 1U & 0x7FU; }

// A stamp takes two writes, and a row may pass to another stream. So the second says what it belongs with.
TABLE_FUNCTION __u64 table_check(__u32 stream, __u64 claim) {
  return ((claim ^ claim >> 32U) + ((__u64)stream << 20U)) * 0x9E3779B97F4A7C15ULL >> 25U << 25U | 1U << 24U;
}

// Sets the walk's stream, and returns whether the batch begins with live media of a big flow.
TABLE_FUNCTION int table_begin(struct TableWalk* walk) {
  __u8 head[5] = {0};
  if (walk->end - walk->at <= 1 + kTableLabelBytes) return 0;
  TABLE_LOAD(walk->batch, walk->at, head, sizeof head);
  walk->stream = table_word(head + 1) >> kTableStreamShift;
  walk->datagram_end = walk->at;
  return head[0] == kTableLiveKind && (table_word(head + 1) & kTableBigBit) != 0 ? 1 : 0;
}

// Passes one label, or the zeros that end a datagram. Returns 1 to stop.
TABLE_FUNCTION long table_step(__u64 turn, struct TableWalk* walk) {
  (void)turn;
  walk->whole = walk->at == walk->end ? 1 : 0;
  if (walk->whole != 0) return 1;
  const __u32 opens = walk->at == walk->datagram_end ? 1 : 0;
  if (opens != 0) {
    walk->datagram_end = walk->end - walk->at < walk->segment ? walk->end : walk->at + walk->segment;
    ++walk->at;
  }
  __u8 head[15] = {0};  // from the byte before the label
  if (walk->datagram_end - walk->at > kTableLabelBytes)
    TABLE_LOAD(walk->batch, walk->at - 1, head, sizeof head);
  const __u32 word = table_word(head + 1);
  if (word == 0) {
    walk->at = walk->datagram_end;
    return opens;
  }
  const __u32 label = head[9] == 0 ? kTableLabelBytes + kTableTagBytes : kTableLabelBytes;
  const __u32 count = head[9] == 0 ? head[10] : head[9];
  const __u32 size = word % kTableBigBit * count;
  if ((opens != 0 && head[0] != kTableLiveKind) || word / kTableBigBit != 2 * walk->stream + 1 || size == 0 ||
      (head[9] == 0 && table_word(head + 11) == 0) || label + size > walk->datagram_end - walk->at)
    return 1;
  walk->packets += count;
  walk->next = table_word(head + 5) + count;
  walk->stamp_at = walk->at + label - kTableStampBytes;
  walk->at += label + size;
  return 0;
}

// GRO may have joined datagrams of several streams, and each label that is read misses the cache. So after
// the first, this leaps to the last datagram, if that has the number that it would in a batch of one stream.
// Only a loss of just as many of them could hide another stream's, which are then lost too, and repaired.
TABLE_FUNCTION void table_leap(struct TableWalk* walk) {
  if (walk->datagram_end == walk->end) return;
  const __u32 between = (walk->end - walk->datagram_end - 1) / walk->segment;
  const __u32 last = walk->datagram_end + between * walk->segment;
  __u8 number[4] = {0};
  if (walk->end - last <= 1 + kTableLabelBytes) return;
  TABLE_LOAD(walk->batch, last + 5, number, sizeof number);
  if (table_word(number) != walk->next + between * walk->packets) return;
  walk->packets += between * walk->packets;
  walk->at = walk->datagram_end = last;
}

// For a batch that has come by the port of `*route`, which was read from its row. Returns the ports to send
// it by, and leaves in `*route` whether the router gets a copy. With none, it takes the ordinary path.
// `gated` is 0 if another kernel
// forwarded the batch, which leaves its stamps worthless.
TABLE_FUNCTION __u64 table_pass(struct TableRow* row, __u64* route, struct TableWalk* walk, int gated) {
  const __u64 bytes = walk->end - walk->at;
  if (*route >> kRouteStreamShift != walk->stream + 1 || table_read(&row->ports) == 0) return 0;
  if (table_step(0, walk) != 0) return 0;
  table_leap(walk);
  TABLE_REPEAT(kTableMostSteps, table_step, walk);
  if (walk->whole == 0) return 0;

  // This is written before the ports are read, and the router reads it after writing those. So a neighbour
  // that joins gets each packet either from here, or as one that had passed.
  const __u64 came = (table_read(&row->next) >> kNextCountShift) + walk->packets;
  __atomic_exchange_n(&row->next, came << kNextCountShift | 1ULL << 32U | walk->next, __ATOMIC_SEQ_CST);
  const __u64 before = table_read(&row->route);
  const __u64 ports = table_read(&row->ports);
  const __u64 after = table_read(&row->route);
  if (ports == 0 || (after | kRouteCopy) != (*route | kRouteCopy)) return 0;
  *route = after | (before & kRouteCopy);

  if (gated != 0) {
    __u64 claim = 0;
    __u8 tail[4] = {0};
    TABLE_LOAD(walk->batch, walk->stamp_at, &claim, sizeof claim);
    TABLE_LOAD(walk->batch, walk->stamp_at + sizeof claim, tail + 1, kTableStampBytes - sizeof claim);
    row->claim = claim;
    __atomic_exchange_n(&row->confirmation, table_check(walk->stream, claim) | table_word(tail),
                        __ATOMIC_SEQ_CST);
  }
  if ((*route & kRouteCopy) == 0) {
    __sync_fetch_and_add(&row->packets, walk->packets);
    __sync_fetch_and_add(&row->bytes, bytes);
  }
  __sync_fetch_and_add(&row->bytes_sent, bytes * __builtin_popcountll(ports));
  return ports;
}

#ifndef __bpf__
}  // namespace fabric::wire
#endif
