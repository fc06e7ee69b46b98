/* Vectors of WIDTH blocks, and the hash on them. Included once for each PATH; see `kernel.c`. */

#define vector ON_PATH(vector)
#define halves ON_PATH(halves)
#define state ON_PATH(state)
#define encrypt ON_PATH(encrypt)
#define cipher ON_PATH(cipher)
#define load ON_PATH(load)
#define store ON_PATH(store)
#define words_at ON_PATH(words_at)
#define repeat ON_PATH(repeat)
#define set_key ON_PATH(set_key)
#define in_turn ON_PATH(in_turn)
#define hash ON_PATH(hash)
#define mix ON_PATH(mix)
#define if_odd ON_PATH(if_odd)

#ifndef AES_WIDTH /* the blocks that one AES instruction takes */
#define AES_WIDTH WIDTH
#endif
#define LANES (2 * WIDTH)
#define STATES 8 /* under way at once; see EACH_FLIGHT */
#define ABREAST (STATES * AES_WIDTH / WIDTH)

#if WIDTH == 1
#define EACH_BLOCK(part, a, b) part(0, a, b)
#elif WIDTH == 2
#define EACH_BLOCK(part, a, b) part(0, a, b), part(1, a, b)
#else
#define EACH_BLOCK(part, a, b) part(0, a, b), part(1, a, b), part(2, a, b), part(3, a, b)
#endif
#define WORDS(n, lo, hi) lo, hi
/* By halves of words: by whole ones, compilers pick a slower instruction that crosses blocks. */
#define HALVES(n, lo, hi) 4 * n + 2 * lo, 4 * n + 2 * lo + 1, 4 * n + 2 * hi, 4 * n + 2 * hi + 1
/* Each block of `x`, with its words number `lo` and `hi` in that order. */
#define SHUFFLE(x, lo, hi) \
    (vector) __builtin_shufflevector((halves)(x), (halves)(x), EACH_BLOCK(HALVES, lo, hi))

#define INLINE TARGET ALWAYS_INLINE
#define ENTRY TARGET static __attribute__((noinline)) /* so that a profile names it */

/* An AES round takes up to four cycles, and two can start in each. A processor does not look far
 * enough ahead to fill them from one hash after another, so ABREAST vectors take each round
 * together, as a *flight*. This covers `count` blocks, rounded up to whole vectors, with flights of
 * `n` vectors from block `i` on. Unrolling makes `n` a constant, so a flight stays in registers. */
#define EACH_FLIGHT(i, n, count)                        \
    UNROLLED for (size_t n = ABREAST, i = 0; n; n /= 2) \
        for (; i + (n - 1) * WIDTH < (count); i += n * WIDTH)
#define EACH_VECTOR(j, n) UNROLLED for (size_t j = 0; j < STATES; j++) if (j < n)

typedef uint64_t vector __attribute__((vector_size(16 * WIDTH)));
typedef uint32_t halves __attribute__((vector_size(16 * WIDTH)));
typedef uint64_t state __attribute__((vector_size(16 * AES_WIDTH)));
typedef struct {
#ifdef ROUND
    state keys[AES_ROUNDS + 1];
#else
    columns keys[AES_ROUNDS + 1][PLANES];
#endif
} cipher;

INLINE vector load(const block *from) {
    vector x;
    memcpy(&x, from, sizeof x);
    return x;
}

INLINE void store(block *to, vector x) { memcpy(to, &x, sizeof x); }

INLINE vector words_at(const uint64_t *words) { return load((const block *)words); }

INLINE vector repeat(block x) { return (vector){EACH_BLOCK(WORDS, x.lo, x.hi)}; }

ENTRY void set_key(cipher *c, const uint8_t *key) {
    static const uint8_t constants[AES_ROUNDS + 1] = {1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36};
    const columns zero = {0};
    columns words;
    memcpy(&words, key, sizeof words);
    UNROLLED for (int round = 0; round <= AES_ROUNDS; round++) {
#ifdef ROUND
        vector repeated = repeat((block){((pair)words)[0], ((pair)words)[1]});
        memcpy(c->keys + round, &repeated, sizeof(state));
#else
        slice(words, c->keys[round]);
#endif
        /* With four equal columns, a last round's ShiftRows changes nothing. */
        columns last = (columns)SUBSTITUTE(__builtin_shufflevector(words, words, 3, 3, 3, 3));
        words ^= __builtin_shufflevector(words, zero, 4, 0, 1, 2);
        words ^= __builtin_shufflevector(words, zero, 4, 5, 0, 1);
        words ^= rows_up(last, 1) ^ constants[round];
    }
}

/* Changes nothing. Without it the compiler finishes one hash of a flight before it starts the
 * next. */
INLINE state in_turn(state x) {
#if defined(__x86_64__)
    __asm__ volatile("" : "+v"(x));
#endif
    return x;
}

INLINE void encrypt(const cipher *c, state x[STATES], size_t n) {
#ifdef ROUND
    EACH_VECTOR(j, n) x[j] = FIRST_ROUND(x[j], c->keys);
    UNROLLED for (int round = 1; round < AES_ROUNDS; round++)
        EACH_VECTOR(j, n) x[j] = in_turn((state)ROUND(x[j], c->keys, round));
    EACH_VECTOR(j, n) x[j] = (state)LAST_ROUND(x[j], c->keys);
#else
    columns blocks[PLANES] = {0};
    EACH_VECTOR(j, n) blocks[j] = (columns)x[j];
    sliced_encrypt(c->keys, blocks);
    EACH_VECTOR(j, n) x[j] = (state)blocks[j];
#endif
}

/* Replaces each block of a flight of `n` vectors with AES(x) ^ x. */
INLINE void hash(const cipher *c, vector x[], size_t n) {
    state each[STATES] = {0};
#if AES_WIDTH == WIDTH
    EACH_VECTOR(j, n) each[j] = x[j];
    encrypt(c, each, n);
    EACH_VECTOR(j, n) x[j] ^= each[j];
#else
    EACH_VECTOR(j, n) {
        each[2 * j] = __builtin_shufflevector(x[j], x[j], 0, 1);
        each[2 * j + 1] = __builtin_shufflevector(x[j], x[j], 2, 3);
    }
    encrypt(c, each, 2 * n);
    EACH_VECTOR(j, n)
        x[j] ^= (vector)_mm256_set_m128i((__m128i)each[2 * j + 1], (__m128i)each[2 * j]);
#endif
}

/* From a node's hash to what its children are made of; `plain.py` says why. */
INLINE vector mix(vector x) { return SHUFFLE(x, 1, 0) ^ (x & repeat((block){0, UINT64_MAX})); }

/* The blocks of `x` where those of `nodes` end in 1, and zero elsewhere. */
INLINE vector if_odd(vector nodes, vector x) { return x & -(SHUFFLE(nodes, 0, 0) & 1); }

#include "pcg.h"

#include "trees.h"

#include "fields.h"

#include "run.h"

#include "rounds.h"

#undef PATH
#undef WIDTH
#undef AES_WIDTH
#undef TARGET
#undef SUBSTITUTE
#undef TIMES_LOW_HALVES
#undef ROUND
#undef LAST_ROUND
#undef EACH_BLOCK
