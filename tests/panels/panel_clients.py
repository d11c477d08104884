"""The client's end of SW-P-08, the Videohub protocol and TSL 5.0, for tests and benchmarks."""
import socket
import struct

ACK, NAK = b"\x10\x06", b"\x10\x15"
PATIENCE_S = 60


def endpoint(text: str) -> tuple[str, int]:
    host, port = text.split(":")
    return host, int(port)


def framed(message: bytes) -> bytes:
    body = message + bytes([len(message)])
    return b"\x10\x02" + (body + bytes([-sum(body) % 256])).replace(b"\x10", b"\x10\x10") + b"\x10\x03"


def connect(level: int, destination: int, source: int) -> bytes:
    return struct.pack(">BBBHH", 0x82, 0, level, destination, source)


def tally(index: int, lamps: int) -> bytes:
    return struct.pack("<HBBHHHH", 10, 0, 0, 0, index, 0xC0 | lamps, 0)


def display(packet: bytes) -> tuple[int, int, str]:
    """Its index, lamps and text."""
    count, _, wide, _, index, control, length = struct.unpack_from("<HBBHHHH", packet)
    assert count == len(packet) - 2 and length == len(packet) - 12
    return index, control & 0x3F, packet[12:].decode("utf-16-le" if wide else "ascii")


class Client:
    def __init__(self, address: str, own: str = "127.0.0.1") -> None:
        self.socket = socket.create_connection(endpoint(address), PATIENCE_S, (own, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def close(self) -> None:
        self.input.close()
        self.socket.close()


class Swp08(Client):
    def read(self) -> bytes:
        """The next message, ACK or NAK."""
        start = self.input.read(2)
        if start in (ACK, NAK):
            return start
        assert start == b"\x10\x02", start
        body = b""
        while (byte := self.input.read(1)) != b"\x10" or self.input.read(1) == b"\x10":
            assert byte, "the router hung up"
            body += byte
        assert sum(body) % 256 == 0 and body[-2] == len(body) - 2, body
        self.socket.sendall(ACK)
        return body[:-2]

    def send(self, *messages: bytes) -> None:
        self.socket.sendall(b"".join(map(framed, messages)))

    def until(self, start: bytes) -> bytes:
        while not (message := self.read()).startswith(start):
            pass
        return message


class Videohub(Client):
    def send(self, *lines: str) -> None:
        self.socket.sendall(("\n".join(lines) + "\n\n").encode())

    def read(self) -> list[str]:
        lines = []
        while (line := self.input.readline()) != b"\n":
            assert line, "the router hung up"
            lines.append(line.decode().rstrip("\n"))
        return lines

    def until(self, heading: str, *lines: str) -> list[str]:
        while (block := self.read())[0] != heading or not set(lines) <= set(block):
            pass
        return block[1:]
