import socket
real = board._add_detour
def add(partner, link, take):
    link._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    return real(partner, link, take)
board._add_detour = add
