/* Vectors of WIDTH blocks, and the hash on them. Included once for each PATH; see `kernel.c`. */

#define vector ON_PATH(vector)
#define halves ON_PATH(halves)
#define cipher ON_PATH(cipher)
#define load ON_PATH(load)
#define store ON_PATH(store)
#define repeat ON_PATH(repeat)
#define set_key ON_PATH(set_key)
#define hash ON_PATH(hash)
#define times ON_PATH(times)
#define hash_node ON_PATH(hash_node)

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
#define SHUFFLE(x, lo, hi) \
    (vector) __builtin_shufflevector((halves)(x), (halves)(x), EACH_BLOCK(HALVES, lo, hi))

#define INLINE TARGET static inline __attribute__((always_inline))
#define ENTRY TARGET static __attribute__((noinline)) /* so that a profile names it */

typedef uint64_t vector __attribute__((vector_size(16 * WIDTH)));
typedef uint32_t halves __attribute__((vector_size(16 * WIDTH)));
typedef struct {
    vector round_keys[AES_ROUNDS + 1];
} cipher;

INLINE vector load(const block *from) {
    vector x;
    memcpy(&x, from, sizeof x);
    return x;
}

INLINE void store(block *to, vector x) { memcpy(to, &x, sizeof x); }

INLINE vector repeat(block x) { return (vector){EACH_BLOCK(WORDS, x.lo, x.hi)}; }

INLINE void set_key(cipher *c, const uint8_t *key) {
    block round_keys[AES_ROUNDS + 1];
    schedule_keys(key, round_keys);
    for (int i = 0; i <= AES_ROUNDS; i++) c->round_keys[i] = repeat(round_keys[i]);
}

#ifndef ROUND
#define AS_BLOCK(x) ((block){(x)[0], (x)[1]})
#define ROUND(x, key) repeat(portable_round(AS_BLOCK(x), AS_BLOCK(key)))
#define LAST_ROUND(x, key) repeat(portable_last_round(AS_BLOCK(x), AS_BLOCK(key)))
#define TIMES(x, y) \
    {(int64_t)(int32_t)(x)[0] * (int32_t)(y)[0], (int64_t)(int32_t)(x)[1] * (int32_t)(y)[1]}
#endif

/* The products of the words' low halves, read as signed: one instruction, where whole words take
 * seven. */
INLINE vector times(vector x, vector y) { return (vector)TIMES(x, y); }

/* H(x ^ tweak) ^ pad, where H(x) = AES(x) ^ x. The tweak and the pad ride on the outer round keys.
 */
INLINE vector hash(const cipher *c, vector x, vector tweak, vector pad) {
    vector first = c->round_keys[0] ^ tweak, last = c->round_keys[AES_ROUNDS] ^ tweak ^ pad;
    vector state = x ^ first;
#pragma GCC unroll 9
    for (int i = 1; i < AES_ROUNDS; i++) state = (vector)ROUND(state, c->round_keys[i]);
    return (vector)LAST_ROUND(state, x ^ last);
}

/* What a node's children are made of; `plain/trees.py` says why it is mixed. */
INLINE vector hash_node(const cipher *c, vector x) {
    vector hashed = hash(c, x, (vector){0}, (vector){0});
    return SHUFFLE(hashed, 1, 0) ^ (hashed & repeat((block){0, UINT64_MAX}));
}

#include "trees.h"

#include "run.h"
#include "bins.h"

#undef PATH
#undef WIDTH
#undef TARGET
#undef TIMES
#undef ROUND
#undef LAST_ROUND
#undef EACH_BLOCK
#undef INLINE
#undef ENTRY
