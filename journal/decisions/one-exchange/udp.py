from blindpair.net import datagrams
datagrams._is_loopback = lambda ip: False
datagrams._LOSSY_FROM = -1
