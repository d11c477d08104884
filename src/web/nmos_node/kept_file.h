// A small file that a node reads as it starts, and rewrites without waiting for the disk.
#pragma once

#include "base/io/io.h"

namespace fabric::nmos_node {

struct NodeFile {
  std::string text;                               // as the node's last run left it
  std::function<void(const std::string&)> write;  // off the machine's thread; unset if it has no disk
};

class KeptFile {
 public:
  KeptFile(Io& io, NodeFile file, const char* contents);  // the last is for the log

  const std::string& text() const { return wanted_; }
  void keep(std::string text);

 private:
  void write_if_due();

  Io& io_;
  NodeFile file_;
  const char* contents_;
  std::string wanted_;
  bool writing_ = false;
};

}  // namespace fabric::nmos_node
