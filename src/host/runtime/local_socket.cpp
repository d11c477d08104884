#include "host/runtime/local_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace fabric::runtime {
namespace {

constexpr std::size_t kLongestLocalMessage = 4096;

Descriptor open_local(int type) {
  return Descriptor(checked(socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "cannot open a socket"));
}

sockaddr_un local_address(std::string_view path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return address;
}

const sockaddr* as_generic(const sockaddr_un& address) { return reinterpret_cast<const sockaddr*>(&address); }

ucred credentials_of(int socket) {
  ucred peer{.pid = 0, .uid = ~uid_t{0}};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

struct FileRoom {
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> bytes{};
};

}  // namespace

// A socket's address has room for only 107 bytes, so these reach it through an open file.
LocalSocket LocalSocket::listen(const std::filesystem::path& path) {
  const std::string failure = "cannot listen at " + path.string();
  std::filesystem::create_directories(path.parent_path());
  const Descriptor folder(checked(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC), failure));
  const std::string draft = fmt::format("/proc/self/fd/{}/.{}", folder.get(), getpid());
  unlink(draft.c_str());
  Descriptor socket = open_local(SOCK_SEQPACKET | SOCK_NONBLOCK);
  checked(bind(socket.get(), as_generic(local_address(draft)), sizeof(sockaddr_un)), failure);
  checked(chmod(draft.c_str(), 0600), failure);
  checked(::listen(socket.get(), SOMAXCONN), failure);
  checked(rename(draft.c_str(), path.c_str()), failure);
  return LocalSocket(std::move(socket));
}

std::optional<LocalSocket> LocalSocket::connect(const std::filesystem::path& path) {
  Descriptor socket = open_local(SOCK_SEQPACKET);
  const Descriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
  const sockaddr_un address = local_address(fmt::format("/proc/self/fd/{}", file.get()));
  const int result = file.get() < 0 ? -1 : ::connect(socket.get(), as_generic(address), sizeof address);
  if (result < 0 && (errno == ENOENT || errno == ECONNREFUSED)) return std::nullopt;
  checked(result, "cannot connect to " + path.string());
  return LocalSocket(std::move(socket));
}

std::optional<LocalSocket> LocalSocket::listen_by_name(const std::string& name) {
  Descriptor socket = open_local(SOCK_SEQPACKET | SOCK_NONBLOCK);
  if (bind(socket.get(), as_generic(local_address('\0' + name)), sizeof(sockaddr_un)) != 0)
    return std::nullopt;
  checked(::listen(socket.get(), SOMAXCONN), "cannot listen at " + name);
  return LocalSocket(std::move(socket));
}

std::optional<LocalSocket> LocalSocket::connect_by_name(const std::string& name) {
  Descriptor socket = open_local(SOCK_SEQPACKET | SOCK_NONBLOCK);
  if (::connect(socket.get(), as_generic(local_address('\0' + name)), sizeof(sockaddr_un)) != 0 ||
      credentials_of(socket.get()).uid != geteuid())
    return std::nullopt;
  return LocalSocket(std::move(socket));
}

std::optional<LocalSocket> LocalSocket::accept() const {
  Descriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  const uid_t user = credentials_of(socket.get()).uid;
  if (user != geteuid() && user != 0) return std::nullopt;
  return LocalSocket(std::move(socket));
}

bool LocalSocket::send(std::string_view text, int file) const {
  iovec data{const_cast<char*>(text.data()), std::min(text.size(), kLongestLocalMessage)};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  FileRoom room;
  if (file >= 0) {
    message.msg_control = room.bytes.data();
    message.msg_controllen = room.bytes.size();
    cmsghdr* item = CMSG_FIRSTHDR(&message);
    item->cmsg_len = CMSG_LEN(sizeof file);
    item->cmsg_level = SOL_SOCKET;
    item->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(item), &file, sizeof file);
  }
  const timeval patience{.tv_sec = 5};
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  return sendmsg(socket_.get(), &message, MSG_NOSIGNAL) >= 0;
}

std::optional<LocalSocket::Message> LocalSocket::receive(Nanos patience) const {
  if (!is_readable(socket_.get(), patience)) return std::nullopt;
  std::string text(kLongestLocalMessage, '\0');
  iovec data{text.data(), text.size()};
  FileRoom room;
  msghdr message{nullptr, 0, &data, 1, room.bytes.data(), room.bytes.size()};
  const ssize_t size = recvmsg(socket_.get(), &message, MSG_CMSG_CLOEXEC);
  if (size <= 0) return std::nullopt;
  text.resize(size);
  int file = -1;
  if (const cmsghdr* item = CMSG_FIRSTHDR(&message)) std::memcpy(&file, CMSG_DATA(item), sizeof file);
  return Message{std::move(text), Descriptor(file)};
}

uid_t LocalSocket::peer_user() const { return credentials_of(socket_.get()).uid; }

pid_t LocalSocket::peer() const { return credentials_of(socket_.get()).pid; }

bool is_readable(int file, Nanos patience) {
  pollfd watched{file, POLLIN, 0};
  const timespec timeout = to_timespec(patience);
  return ppoll(&watched, 1, &timeout, nullptr) > 0;
}

Descriptor watch_process(pid_t process) {
  return Descriptor(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
}

void notify_service_manager(const std::string& state) {
  const char* const path = secure_getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sendto(open_local(SOCK_DGRAM).get(), state.data(), state.size(), MSG_DONTWAIT,
         as_generic(local_address(path)), sizeof(sockaddr_un));
}

}  // namespace fabric::runtime
