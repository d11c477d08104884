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
  lines.clear();
  edge::PortSender sender;
  edge::PlayedAs played;
  while (lines >> key >> sender.port >> sender.payload_type >> sender.host >> sender.ssrc >> played.id >>
         played.number)
    port_senders_[sender] = played;
}

edge::Admissions AdmissionCopy::of(const std::string& key) const {
  const auto found = by_key_.find(key);
  return found == by_key_.end() ? edge::Admissions() : found->second;
}

void AdmissionCopy::keep(const std::string& key, edge::Admissions admissions) {
  if (by_key_[key] == admissions) return;
  by_key_[key] = std::move(admissions);
  write();
}

void AdmissionCopy::keep(const edge::PortSenders& senders) {
  if (port_senders_ == senders) return;
  port_senders_ = senders;
  write();
}

void AdmissionCopy::write() {
  std::string text;
  for (const auto& [input, all] : by_key_) {
    for (const edge::Admission& each : all)
      text += fmt::format("{} {} {} {}\n", each.sender.ssrc, each.sender.peer, each.stream, input);
  }
  for (const auto& [sender, played] : port_senders_) {
    text += fmt::format("port {} {} {} {} {} {}\n", sender.port, sender.payload_type, sender.host,
                        sender.ssrc, played.id, played.number);
  }
  file_.keep(std::move(text));
}

}  // namespace fabric::nmos_node
