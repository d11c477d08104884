// How a receiver's takes follow what its device does and says.
#pragma once

#include "web/nmos_registry/ledger.pb.h"

namespace fabric::nmos {

using Stamp = std::int64_t;  // plant time, made unique: the order that queries are paged in

inline bool has_spoken_since(const stored::Resource& receiver, const stored::Order& order) {
  return receiver.updated() > order.time();
}

// As after an activation with an SDP file alone.
bool plays_an_unnamed_sender(const stored::Resource& receiver);

// By what its device has registered.
inline bool plays(const stored::Resource& receiver, const stored::Order& order) {
  return receiver.peer() == order.sender() && !plays_an_unnamed_sender(receiver);
}

// Such an order may be scheduled, or take a spare input, without saying so.
inline bool is_of_an_earlier_release(const stored::Order& order) { return !order.outlasts(); }

// Unless its device has since said that it plays something else, or nothing.
bool holds_spare(const stored::Resource& receiver, const stored::Order& order);

void note_delivery(stored::Resource& receiver, const stored::Delivery& delivery);

// The receiver is as its device has just registered it.
void note_word(stored::Resource& receiver);

// Its device may have forgotten the take that it holds. That waits again, or is in doubt if its time is past.
void note_restart(stored::Routing& routing, Stamp time);
bool minds_a_restart(const stored::Routing& routing, Stamp time);  // never for orders of 0.6.0 or before

// The salvo's take waits again if it was handed over, and is marked as withdrawn.
void withdraw(stored::Routing& routing, std::uint64_t salvo);
bool has_order_of(const stored::Routing& routing, std::uint64_t salvo);

}  // namespace fabric::nmos
