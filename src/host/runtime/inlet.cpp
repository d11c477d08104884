#include "host/runtime/inlet.h"

#include <algorithm>

#include "host/runtime/tenure.h"
#include "host/runtime/timing.h"

namespace fabric::runtime {

void Inlet::peek(Queue& queue) {
  ReceiveHeader header;
  msghdr message = header.prepare({});
  const ssize_t size = recvmsg(queue.descriptor, &message, MSG_PEEK | MSG_TRUNC);
  queue.head.reset();
  if (size < 0) return;
  const Received seen = header.read(message, 0);
  const auto bytes = static_cast<std::size_t>(size);
  queue.head = {seen.stamp.value_or(0ns), seen.from, bytes, seen.segment == 0 ? bytes : seen.segment};
}

std::optional<Received> Inlet::take(Queue& queue, MutableBytes buffer) {
  const std::optional<Received> received = receive_from(queue.descriptor, buffer);
  peek(queue);
  return received;
}

// Whatever a sender sent before a head that is already known has arrived by now.
void Inlet::look() {
  settled_to_ = Nanos::min();
  polled_.clear();
  for (const Queue& queue : queues_) {
    if (queue.head) settled_to_ = std::max(settled_to_, queue.head->stamp);
    polled_.push_back({queue.head ? -1 : queue.descriptor, POLLIN, 0});
  }
  if (std::ranges::max(polled_, {}, &pollfd::fd).fd < 0 || poll(polled_.data(), polled_.size(), 0) <= 0)
    return;
  for (std::size_t i = 0; i < queues_.size(); ++i) {
    if (polled_[i].revents != 0) peek(queues_[i]);
  }
}

Inlet::Queue* Inlet::oldest() {
  const auto stamp_of = [](const Queue& queue) { return queue.head ? queue.head->stamp : Nanos::max(); };
  for (bool looked = false;; looked = true) {
    Queue& queue = *std::ranges::min_element(queues_, {}, stamp_of);
    if (stamp_of(queue) <= settled_to_) return &queue;
    if (looked && !queue.head) return nullptr;
    look();
  }
}

std::optional<Received> Inlet::receive(MutableBytes buffer) {
  if (!is_deep()) return receive_from(queues_.front().descriptor, buffer);
  Queue* queue = tenure::on_air() ? oldest() : nullptr;
  std::optional<Received> batch = queue != nullptr ? take(*queue, buffer) : std::nullopt;
  if (!batch || batch->bytes.empty() || batch->bytes.size() != batch->segment) return batch;

  const auto follows = [&](const Head& head) {
    return head.from.key() == batch->from.key() && head.size == head.segment && head.size != 0 &&
           head.size <= std::min(batch->segment, buffer.size() - batch->bytes.size()) &&
           abs(head.stamp - batch->stamp.value_or(0ns)) <= timing::kCameTogether;
  };
  for (std::size_t count = 1; count < kMaxBatchDatagrams && batch->bytes.size() == count * batch->segment;
       ++count) {
    queue = oldest();
    if (queue == nullptr || !follows(*queue->head)) break;
    if (const auto next = take(*queue, buffer.subspan(batch->bytes.size())))
      batch->bytes = buffer.first(batch->bytes.size() + next->bytes.size());
  }
  return batch;
}

std::vector<int> Inlet::descriptors() const {
  std::vector<int> descriptors(queues_.size());
  std::ranges::transform(queues_, descriptors.begin(), &Queue::descriptor);
  return descriptors;
}

void Inlet::follow_interface() {
  for (UdpSocket& twin : twins_) twin.reopen();
}

std::uint64_t Inlet::overflows() const {
  std::uint64_t overflows = 0;
  for (const UdpSocket& twin : twins_) overflows += twin.overflows();
  return overflows;
}

}  // namespace fabric::runtime
