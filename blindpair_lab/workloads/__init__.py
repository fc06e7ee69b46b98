"""Who asks what and when, and which machines fail: the format, and ways to make one up."""
