"""What runs a script, and the PCG's loops.

script.py   the instructions, and the sizes that all share
plain.py    the interface, and what each operation means
native.py   the same from the constant-time C in c/, which tests hold equal to plain.py
"""
