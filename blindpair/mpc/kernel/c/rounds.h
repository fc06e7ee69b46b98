/* A step's round hashes, by BLAKE2b (RFC 7693). They are hundreds of short messages, so each lane of
 * a vector hashes one of its own. Included once for each PATH, from `path.h`; see `plain.py`. */

#define compress ON_PATH(compress)

#ifndef ROUNDS_H
#define ROUNDS_H
enum { ROUND_HASH_BYTES = 12, MESSAGE_WORDS = 16 };

static const uint64_t blake_start[8] = {
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179};
/* The order in which each round takes the message's words: a digit for each, from the left. */
static const uint64_t blake_orders[10] = {
    0x0123456789abcdef, 0xea489fd61c02b753, 0xb8c052fdae367194, 0x7931dcbe265a40f8,
    0x905724afe1bc683d, 0x2c6a0b834d75fe19, 0xc51fed4a0763928b, 0xdb7ec13950f4862a,
    0x6fe9b308c2d714a5, 0xa2847615fb9e3cd0};

#define TURNED(x, n) ((x) >> (n) | (x) << (64 - (n)))
#define HALF_STIR(a, b, c, d, x, first, second)                       \
    v[a] += v[b] + x, v[d] = TURNED(v[d] ^ v[a], first), v[c] += v[d], \
    v[b] = TURNED(v[b] ^ v[c], second)
#define STIR(a, b, c, d, n)                                            \
    HALF_STIR(a, b, c, d, m[order >> (60 - 8 * (n)) & 15], 32, 24),    \
    HALF_STIR(a, b, c, d, m[order >> (56 - 8 * (n)) & 15], 16, 63)

typedef struct {
    uint64_t turns, rows, row_words, exchanges; /* `rows` counts those of one turn */
} step_shape;

/* One half of an exchange: `width` words of each of a turn's rows. */
typedef struct {
    const uint64_t *row;
    size_t width, column, words;
    uint8_t *out; /* null while its lane is free */
} half;
#endif

ENTRY void compress(vector h[8], const vector m[MESSAGE_WORDS], const vector *bytes,
                    const vector *is_last) {
    vector v[16];
    UNROLLED for (int i = 0; i < 8; i++) v[i] = h[i], v[8 + i] = (vector){0} + blake_start[i];
    v[12] ^= *bytes, v[14] ^= *is_last;
    for (int round = 0; round < 12; round++) {
        uint64_t order = blake_orders[round % 10];
        UNROLLED for (int i = 0; i < 4; i++) STIR(i, 4 + i, 8 + i, 12 + i, i);
        UNROLLED for (int i = 0; i < 4; i++)
            STIR(i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4, 4 + i);
    }
    UNROLLED for (int i = 0; i < 8; i++) h[i] ^= v[i] ^ v[8 + i];
}

/* `cuts` has the word at which each exchange starts, and the one at which it stops. A lane takes
 * the next half as soon as it has finished one. */
TARGET void ON_PATH(hash_rounds)(const uint8_t *salt, const step_shape *step, const uint64_t *cuts,
                                 const uint64_t *of_a, const uint64_t *of_b, uint8_t *out) {
    size_t count = 2 * step->turns * step->exchanges, begun = 0, ended = 0;
    block salted = block_at(salt);
    half lanes[LANES] = {0};
    vector h[8] = {0}, bytes = {0};
    while (ended < count) {
        vector m[MESSAGE_WORDS] = {0}, is_last = {0};
        for (size_t lane = 0; lane < LANES; lane++) {
            half it = lanes[lane];
            if (!it.out && begun < count) {
                size_t turn = begun / 2 / step->exchanges;
                const uint64_t *cut = cuts + begun / 2 % step->exchanges * 2;
                it.row = (begun % 2 ? of_b : of_a) + turn * step->rows * step->row_words + cut[0];
                it.width = cut[1] - cut[0], it.column = 0, it.words = step->rows * it.width;
                it.out = out + ROUND_HASH_BYTES * begun++;
                uint64_t given[8] = {0x01010000 + ROUND_HASH_BYTES, 0, 0, 0, salted.lo, salted.hi, turn};
                for (int i = 0; i < 8; i++) h[i][lane] = blake_start[i] ^ given[i];
                bytes[lane] = 0;
            }
            size_t some = at_most(it.words, MESSAGE_WORDS);
            if (it.column + MESSAGE_WORDS <= it.width) {
                UNROLLED for (size_t i = 0; i < MESSAGE_WORDS; i++) m[i][lane] = it.row[it.column + i];
                it.column += MESSAGE_WORDS;
            } else
                for (size_t i = 0; i < some; i++) {
                    if (it.column == it.width) it.row += step->row_words, it.column = 0;
                    m[i][lane] = it.row[it.column++];
                }
            it.words -= some, bytes[lane] += 8 * some, is_last[lane] = -(uint64_t)!it.words;
            lanes[lane] = it;
        }
        compress(h, m, &bytes, &is_last);
        for (size_t lane = 0; lane < LANES; lane++)
            if (lanes[lane].out && !lanes[lane].words) {
                memcpy(lanes[lane].out, (uint64_t[]){h[0][lane], h[1][lane]}, ROUND_HASH_BYTES);
                lanes[lane] = (half){0}, ended++;
            }
    }
}
