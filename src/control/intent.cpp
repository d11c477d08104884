#include "control/intent.h"

#include "control/codec.h"

namespace fabric {

std::string_view subject_of(const Intent& intent) {
  using Text = std::string_view;
  return std::visit(
      Cases{[](const ask::Take&) { return Text(); }, [](const ask::Fire& fire) { return Text(fire.name); },
            [](const ask::Undo& undo) { return Text(undo.salvo); }, [](const ask::Lock&) { return Text(); },
            [](const ask::Unlock&) { return Text(); }, [](const ask::Save& save) { return Text(save.name); },
            [](const ask::Erase& erase) { return Text(erase.name); },
            [](const ask::Drain& drain) { return Text(drain.process); },
            [](const ask::Undrain& undrain) { return Text(undrain.process); },
            [](const ask::NewEdition& edition) { return Text(edition.summary); },
            [](const ask::Acknowledge&) { return Text(); },
            [](const ask::Enrol& enrol) { return Text(enrol.name); },
            [](const ask::Revoke& revoke) { return Text(revoke.name); },
            [](const ask::Book& book) { return Text(book.name); },
            [](const ask::Unbook& unbook) { return Text(unbook.name); }},
      intent);
}

const ask::Judgement* judgement_of(const Intent& intent) {
  if (const auto* drain = std::get_if<ask::Drain>(&intent)) return &drain->judged;
  if (const auto* edition = std::get_if<ask::NewEdition>(&intent)) return &edition->judged;
  return nullptr;
}

Intent with_objection(Intent change, std::string objection) {
  if (auto* edition = std::get_if<ask::NewEdition>(&change)) {
    edition->catalog.clear();
    edition->judged.objection = std::move(objection);
  } else {
    std::get<ask::Drain>(change).judged.objection = std::move(objection);
  }
  return change;
}

// The stored message has one set of fields for every verb, and only these two functions know which is which.
void encode(const Intent& intent, pb::Intent& out) {
  out.set_verb(intent.index());
  out.set_subject(std::string(subject_of(intent)));
  std::visit(Cases{[&](const ask::Fire& fire) {
                     out.set_revision(fire.revision);
                     out.set_latest(fire.latest);
                   },
                   [&](const ask::Lock& lock) { out.set_note(lock.reason); },
                   [&](const ask::Save& save) {
                     out.set_note(save.description);
                     out.set_routes(save.routes);
                     out.set_count(save.count);
                     if (save.revision) out.set_revision(*save.revision);
                     if (save.edits) out.set_edits(*save.edits);
                     out.mutable_afresh()->Assign(save.afresh.begin(), save.afresh.end());
                   },
                   [&](const ask::Drain& drain) {
                     out.set_note(drain.judged.objection);
                     out.set_revision(drain.judged.revision);
                   },
                   [&](const ask::NewEdition& edition) {
                     out.set_note(edition.judged.objection);
                     out.set_judged_at(edition.judged.revision);
                     out.set_routes(edition.catalog);
                     out.set_revision(edition.running);
                   },
                   [&](const ask::Enrol& enrol) { out.set_routes(enrol.changes); },
                   [&](const ask::Book& book) {
                     out.set_routes(book.changes);
                     out.set_latest(book.is_new);
                   },
                   [](const auto& /*has only a subject*/) {}},
             intent);
}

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
      return ask::Save{subject,
                       intent.note(),
                       intent.routes(),
                       intent.count(),
                       intent.has_revision() ? std::optional(intent.revision()) : std::nullopt,
                       intent.has_edits() ? std::optional(intent.edits()) : std::nullopt,
                       {intent.afresh().begin(), intent.afresh().end()}};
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
    case Verb::enrol:
      return ask::Enrol{subject, intent.routes()};
    case Verb::revoke:
      return ask::Revoke{subject};
    case Verb::book:
      return ask::Book{subject, intent.routes(), intent.latest()};
    case Verb::unbook:
      return ask::Unbook{subject};
  }
  return ask::Take{};
}

}  // namespace fabric
