// A salvo's record without its routes. Nodes hold one for each of their takes, so that a forced recovery can
// put a lost salvo on record again.
#pragma once

#include "registry/state/history.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

inline void encode_heading(const Record& record, pb::Record& out) {
  const SalvoResult& salvo = record.result;
  out.set_content(record.content);
  out.set_entry(record.entry);
  pb::Result& result = *out.mutable_result();
  result.set_id(salvo.id);
  result.set_outcome(static_cast<std::uint32_t>(salvo.outcome));
  result.set_frame(salvo.frame.value);
  result.set_time(epoch_ns(salvo.time));
  result.set_who(salvo.who);
  result.set_asked(epoch_ns(salvo.asked));
  result.set_verb(static_cast<std::uint32_t>(salvo.verb));
  if (!salvo.subject.empty()) result.set_subject(salvo.subject);
  result.set_require_all(salvo.require_all);
}

}  // namespace fabric::registry
