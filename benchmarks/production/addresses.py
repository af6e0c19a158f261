"""The replicas' numbers, sites and ports."""

REPLICAS = range(6)
CLIENT_PORT, PEER_PORT, HTTP_PORT, LINK_PORT, STORE_PORT = 7400, 7500, 7600, 7700, 7800


def site_of(replica: int) -> int:
    return replica // 2


def link_port(caller: int, peer: int) -> int:
    """The port of the delaying link through which one replica reaches another at a distant site."""
    return LINK_PORT + 10 * caller + peer
