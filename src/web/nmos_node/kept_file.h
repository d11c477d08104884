// A small file that a node rewrites off the machine's thread, until the disk has it.
#pragma once

#include "base/io/io.h"

namespace fabric::nmos_node {

struct NodeFile {
  std::optional<std::string> text;                // as the node's last run left it, if it left any
  std::function<void(const std::string&)> write;  // durably, or it throws
};

class KeptFile {
 public:
  using Done = std::function<void(const std::string& failure)>;

  KeptFile(Io& io, NodeFile file, const char* contents);  // the last is for the log

  const std::optional<std::string>& text() const { return wanted_; }

  // `done` hears how the first write of this text, or of a later one, ended. One that fails is made again.
  void keep(std::string text, Done done = nullptr);
  void poll(LocalTime now);

 private:
  void write_if_due();
  void conclude(LocalTime now, std::string text, const std::string& failure);

  Io& io_;
  NodeFile file_;  // its text is what the disk is known to have
  const char* contents_;
  std::optional<std::string> wanted_;
  std::vector<Done> waiting_;  // for the next write
  bool writing_ = false;
  std::optional<LocalTime> failed_at_;  // if the last write did
};

}  // namespace fabric::nmos_node
