"""Compares this host's date with another's, over UDP. Take times across hosts are no better than this."""

import socket
import struct
import threading
import time

PORT = 10_990
STAMPS = struct.Struct("!dd")


def serve(address: str) -> None:
    """Answers with this host's date until the program ends."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, PORT))

    def answer() -> None:
        while True:
            question, asker = server.recvfrom(STAMPS.size)
            server.sendto(STAMPS.pack(STAMPS.unpack(question)[0], time.time()), asker)

    threading.Thread(target=answer, daemon=True).start()


def behind(reference: str) -> tuple[float, float]:
    """How far this host is behind, and half of the shortest round trip, which is how wrong that may be."""
    samples = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(0.1)
        for _ in range(200):
            client.sendto(STAMPS.pack(time.time(), 0), (reference, PORT))
            try:
                sent, theirs = STAMPS.unpack(client.recv(STAMPS.size))
            except TimeoutError:
                continue
            half = (time.time() - sent) / 2
            samples.append((half, theirs - sent - half))
    if not samples:
        raise SystemExit(f"{reference} does not answer: start the run there too")
    half, offset = min(samples)
    return offset, half
