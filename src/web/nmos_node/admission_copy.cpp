#include "web/nmos_node/admission_copy.h"

#include <fmt/format.h>

#include <sstream>

namespace fabric::nmos_node {

AdmissionCopy::AdmissionCopy(Io& io, NodeFile file) : file_(io, std::move(file), "admitted senders") {
  std::istringstream lines(file_.text().value_or(""));
  edge::Admission each;
  std::string key;
  while (std::getline(lines >> each.sender.ssrc >> each.sender.peer >> each.stream >> std::ws, key))
    by_key_[key].push_back(each);
}

edge::Admissions AdmissionCopy::of(const std::string& key) const {
  const auto found = by_key_.find(key);
  return found == by_key_.end() ? edge::Admissions() : found->second;
}

void AdmissionCopy::keep(const std::string& key, edge::Admissions admissions) {
  if (by_key_[key] == admissions) return;
  by_key_[key] = std::move(admissions);
  std::string text;
  for (const auto& [input, all] : by_key_) {
    for (const edge::Admission& each : all)
      text += fmt::format("{} {} {} {}\n", each.sender.ssrc, each.sender.peer, each.stream, input);
  }
  file_.keep(std::move(text));
}

}  // namespace fabric::nmos_node
