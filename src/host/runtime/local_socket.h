// Messages, each of which may carry an open file, between processes of one user on one host.
#pragma once

#include <filesystem>
#include <optional>

#include "host/runtime/system.h"

namespace fabric::runtime {

class LocalSocket {
 public:
  struct Message {
    std::string text;
    Descriptor file;
  };

  // Replaces whatever has that path, at one instant. Throws if it cannot.
  static LocalSocket listen(const std::filesystem::path& path);

  // None if nothing listens there. Throws if this user may not connect.
  static std::optional<LocalSocket> connect(const std::filesystem::path& path);

  // A name belongs to a network namespace, and goes with its socket. The first gives none if it is taken, and
  // the second unless this user listens there. Neither socket ever blocks.
  static std::optional<LocalSocket> listen_by_name(const std::string& name);
  static std::optional<LocalSocket> connect_by_name(const std::string& name);

  // None if nobody waits, or it is another user than this process's or root.
  std::optional<LocalSocket> accept() const;

  bool send(std::string_view text, int file = -1) const;
  std::optional<Message> receive(Nanos patience) const;  // none if the peer has gone, or is silent that long

  uid_t peer_user() const;
  pid_t peer() const;
  int descriptor() const { return socket_.get(); }

 private:
  explicit LocalSocket(Descriptor socket) : socket_(std::move(socket)) {}

  Descriptor socket_;
};

// Whether there is something to read within that time, or the other end has gone.
bool is_readable(int file, Nanos patience = 0ns);

// Readable once that process has ended. Not open if it has already.
Descriptor watch_process(pid_t process);

// Tells systemd, if it started this service, such things as "MAINPID=42".
void notify_service_manager(const std::string& state);

}  // namespace fabric::runtime
