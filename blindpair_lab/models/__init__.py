"""Where models come from: random weights, their floating-point twin, and the quantiser."""
