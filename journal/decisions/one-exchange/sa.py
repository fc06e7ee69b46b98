import ctypes, struct
def sa(policy, nice, slice_s):
    r = ctypes.CDLL(None, use_errno=True).syscall(314, 0, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, int(slice_s*1e9), 0, 0), 0)
    assert r == 0, ctypes.get_errno()
