/* AES-128 (FIPS 197) for processors without AES instructions, in constant time.
 *
 * Tables would let the cache show what is hashed, so this is bitsliced, as by Kasper and Schwabe
 * (2009). Eight blocks are transposed into eight *planes*: byte `p` of plane `b` holds bit `b` of
 * each block's byte `p`. Then every step is the same logic on whole planes, whatever they hold.
 */
#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "The preprocessing is little-endian, and so must the processor be."
#endif

typedef struct {
    uint64_t lo, hi;
} block;

typedef uint64_t pair __attribute__((vector_size(16)));    /* a block, in one register */
typedef uint32_t columns __attribute__((vector_size(16))); /* the same, as AES's four columns */

enum { AES_ROUNDS = 10, PLANES = 8 };

#define UNROLLED _Pragma("GCC unroll 16")
#define ALWAYS_INLINE static inline __attribute__((always_inline))

/* From blocks to planes, and back: it is its own inverse. */
ALWAYS_INLINE void transpose(columns x[PLANES]) {
    const uint32_t lower[] = {[1] = 0x55555555, [2] = 0x33333333, [4] = 0x0f0f0f0f};
    UNROLLED for (int step = 1; step < PLANES; step *= 2)
        UNROLLED for (int i = 0; i < PLANES; i++) {
            if (i & step) continue;
            columns swapped = (x[i] >> step ^ x[i + step]) & lower[step];
            x[i + step] ^= swapped;
            x[i] ^= swapped << step;
        }
}

/* The S-box, by Boyar and Peralta's circuit (2010). They number bits from the highest. */
ALWAYS_INLINE void sub_bytes(columns q[PLANES]) {
    columns x0 = q[7], x1 = q[6], x2 = q[5], x3 = q[4], x4 = q[3], x5 = q[2], x6 = q[1], x7 = q[0];

    /* A linear map into a tower of fields. */
    columns y14 = x3 ^ x5, y13 = x0 ^ x6, y9 = x0 ^ x3, y8 = x0 ^ x5, t0 = x1 ^ x2, y1 = t0 ^ x7;
    columns y4 = y1 ^ x3, y12 = y13 ^ y14, y2 = y1 ^ x0, y5 = y1 ^ x6, y3 = y5 ^ y8, t1 = x4 ^ y12;
    columns y15 = t1 ^ x5, y20 = t1 ^ x1, y6 = y15 ^ x7, y10 = y15 ^ t0, y11 = y20 ^ y9;
    columns y7 = x7 ^ y11, y17 = y10 ^ y11, y19 = y10 ^ y8, y16 = t0 ^ y11, y21 = y13 ^ y16;
    columns y18 = x0 ^ y16;

    /* The inverse there. */
    columns t2 = y12 & y15, t4 = (y3 & y6) ^ t2, t6 = (y4 & x7) ^ t2;
    columns t7 = y13 & y16, t9 = (y5 & y1) ^ t7, t11 = (y2 & y7) ^ t7;
    columns t12 = y9 & y11, t14 = (y14 & y17) ^ t12, t16 = (y8 & y10) ^ t12;
    columns t21 = t4 ^ t14 ^ y20, t22 = t6 ^ t16 ^ y19, t23 = t9 ^ t14 ^ y21, t24 = t11 ^ t16 ^ y18;
    columns t25 = t21 ^ t22, t26 = t21 & t23, t27 = t24 ^ t26, t29 = (t25 & t27) ^ t22;
    columns t33 = ((t22 ^ t26) & (t23 ^ t24)) ^ t24, t36 = t24 & (t27 ^ t33);
    columns t37 = t36 ^ t23 ^ t33, t40 = t25 ^ (t29 & (t27 ^ t36));
    columns t41 = t40 ^ t37, t42 = t29 ^ t33, t43 = t29 ^ t40, t44 = t33 ^ t37, t45 = t42 ^ t41;
    columns z0 = t44 & y15, z1 = t37 & y6, z2 = t33 & x7, z3 = t43 & y16, z4 = t40 & y1;
    columns z5 = t29 & y7, z6 = t42 & y11, z7 = t45 & y17, z8 = t41 & y10, z9 = t44 & y12;
    columns z10 = t37 & y3, z11 = t33 & y4, z12 = t43 & y13, z13 = t40 & y5, z14 = t29 & y2;
    columns z15 = t42 & y9, z16 = t45 & y14, z17 = t41 & y8;

    /* A linear map back, with the S-box's own affine map. */
    columns t46 = z15 ^ z16, t48 = z5 ^ z13, t49 = z9 ^ z10, t50 = z2 ^ z12, t52 = z7 ^ z8;
    columns t53 = z0 ^ z3, t55 = z16 ^ z17, t57 = t50 ^ t53, t58 = z4 ^ t46, t59 = z3 ^ z6 ^ z7;
    columns t61 = z14 ^ t57, t62 = t52 ^ t58, t63 = t49 ^ t58, t64 = z4 ^ t59, t65 = t61 ^ t62;
    columns t66 = z1 ^ t63;
    q[7] = t59 ^ t63;
    q[4] = t53 ^ t66;
    q[6] = ~(t64 ^ q[4]);
    q[5] = ~(t55 ^ t64 ^ t65);
    q[3] = z2 ^ z5 ^ t66;
    q[2] = z10 ^ z11 ^ t65;
    q[1] = ~(z12 ^ t48 ^ t62);
    q[0] = ~(t48 ^ t46 ^ t57);
}

/* Row `r` is byte `r` of each column. The odd rows move by one, then the last two by two. */
ALWAYS_INLINE void shift_rows(columns q[PLANES]) {
    UNROLLED for (int b = 0; b < PLANES; b++) {
        q[b] ^= (q[b] ^ __builtin_shufflevector(q[b], q[b], 1, 2, 3, 0)) & 0xff00ff00;
        q[b] ^= (q[b] ^ __builtin_shufflevector(q[b], q[b], 2, 3, 0, 1)) & 0xffff0000;
    }
}

ALWAYS_INLINE columns rows_up(columns x, int rows) { return x >> 8 * rows | x << (32 - 8 * rows); }

/* A byte becomes twice (itself + the next), plus the three that follow it. Doubling moves each
 * plane up by one, and adds the top plane where the field's polynomial, 0x1b, has a bit. */
ALWAYS_INLINE void mix_columns(columns q[PLANES]) {
    columns sums[PLANES];
    UNROLLED for (int b = 0; b < PLANES; b++) sums[b] = q[b] ^ rows_up(q[b], 1);
    UNROLLED for (int b = 0; b < PLANES; b++) {
        q[b] ^= sums[b] ^ rows_up(sums[b], 2);
        if (b > 0) q[b] ^= sums[b - 1];
        if (0x1b >> b & 1) q[b] ^= sums[PLANES - 1];
    }
}

/* The planes of eight copies of one block. */
static void slice(columns x, columns planes[PLANES]) {
    for (int b = 0; b < PLANES; b++) planes[b] = x;
    transpose(planes);
}

static columns sliced_substitute(columns x) {
    columns q[PLANES];
    slice(x, q);
    sub_bytes(q);
    transpose(q);
    return q[0];
}

/* Encrypts eight blocks in place, under round keys that `slice` has spread. */
static __attribute__((noinline)) void sliced_encrypt(const columns keys[][PLANES], columns *x) {
    columns q[PLANES];
    memcpy(q, x, sizeof q);
    transpose(q);
    for (int round = 0; round < AES_ROUNDS; round++) {
        UNROLLED for (int b = 0; b < PLANES; b++) q[b] ^= keys[round][b];
        sub_bytes(q);
        shift_rows(q);
        if (round < AES_ROUNDS - 1) mix_columns(q);
    }
    UNROLLED for (int b = 0; b < PLANES; b++) q[b] ^= keys[AES_ROUNDS][b];
    transpose(q);
    memcpy(x, q, sizeof q);
}
