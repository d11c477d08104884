"""A long path between two UDP ports that loses a known share of SRT's data."""
import select
import socket
import threading
import time
from collections import deque


class LossyPath(threading.Thread):
    def __init__(self, to_port: int, delay_s: float, loses_one_in: int) -> None:
        super().__init__()
        self.listener, self.delay_s, self.loses_one_in = ("127.0.0.1", to_port), delay_s, loses_one_in
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind(("127.0.0.1", 0))
        self.port: int = self.socket.getsockname()[1]
        self.data_packets = 0
        self.closing = False
        self.start()

    def run(self) -> None:
        on_the_way: deque[tuple[float, bytes, tuple[str, int]]] = deque()
        caller = self.listener
        while not self.closing:
            while on_the_way and on_the_way[0][0] <= time.monotonic():
                self.socket.sendto(*on_the_way.popleft()[1:])
            if not select.select([self.socket], [], [], 0.002)[0]:
                continue
            packet, sender = self.socket.recvfrom(2048)
            if sender != self.listener:
                caller = sender
            is_data = packet[0] < 0x80
            self.data_packets += is_data
            if not is_data or self.data_packets % self.loses_one_in:
                to = caller if sender == self.listener else self.listener
                on_the_way.append((time.monotonic() + self.delay_s, packet, to))

    def close(self) -> None:
        self.closing = True
        self.join()
        self.socket.close()
