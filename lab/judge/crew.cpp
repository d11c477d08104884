#include "lab/judge/crew.h"

#include <utility>

#include "host/runtime/priority.h"

namespace fabric::lab {

void Crew::enlist() {
  Member member{pthread_self()};
  pthread_getschedparam(member.thread, &member.policy, &member.priority);
  const std::lock_guard held(mutex_);
  members_.push_back(member);
  if (hurried_) schedule(member);
}

void Crew::hurry(bool hurried) {
  const std::lock_guard held(mutex_);
  if (std::exchange(hurried_, hurried) == hurried) return;
  for (const Member& member : members_) schedule(member);
}

// What a hurried thread starts does not inherit the rank.
void Crew::schedule(const Member& member) const {
  const sched_param above_media{static_cast<int>(runtime::Urgency::media) + 1};
  pthread_setschedparam(member.thread, hurried_ ? SCHED_RR | SCHED_RESET_ON_FORK : member.policy,
                        hurried_ ? &above_media : &member.priority);
}

}  // namespace fabric::lab
