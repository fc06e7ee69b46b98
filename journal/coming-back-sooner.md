# Coming back sooner
