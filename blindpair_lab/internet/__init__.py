"""A small internet of network namespaces, in which real TCP meets real routers and slow lines.

world.py has the backbone and its homes, which are made of namespace.py and delay_line.c.
conditions.py says what a home can be like. See journal/decisions/an-internet-of-namespaces.md.
"""
