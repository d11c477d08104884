#include "registry/migration/frozen/intent.h"

#include "registry/migration/frozen/codec.h"

namespace fabric::frozen {

Intent decode(const pb::Intent& intent) {
  const std::string& subject = intent.subject();
  switch (decode_enum(intent.verb(), kLastVerb)) {
    case Verb::take:
      break;
    case Verb::fire:
      return ask::Fire{subject, intent.revision(), intent.latest()};
    case Verb::undo:
      return ask::Undo{subject};
    case Verb::lock:
      return ask::Lock{intent.note()};
    case Verb::unlock:
      return ask::Unlock{};
    case Verb::save:
      return ask::Save{subject, intent.note(), intent.routes(), intent.count(),
                       intent.has_revision() ? std::optional(intent.revision()) : std::nullopt};
    case Verb::erase:
      return ask::Erase{subject};
    case Verb::drain:
      return ask::Drain{subject, {intent.revision(), intent.note()}};
    case Verb::undrain:
      return ask::Undrain{subject};
    case Verb::new_edition:
      return ask::NewEdition{
          subject, intent.routes(), intent.revision(), {intent.judged_at(), intent.note()}};
    case Verb::acknowledge:
      return ask::Acknowledge{};
  }
  return ask::Take{};
}

}  // namespace fabric::frozen
