/* Runs a stage of a script. Included once for each PATH, from `path.h`; see `plain.py`. */

#define sum_matrix ON_PATH(sum_matrix)
#define bytes_at ON_PATH(bytes_at)
#define times_bytes ON_PATH(times_bytes)
#define sum_line ON_PATH(sum_line)
#define sum_products ON_PATH(sum_products)
#define run_strided ON_PATH(run_strided)
#define run_each ON_PATH(run_each)
#define run_instruction ON_PATH(run_instruction)
#define run_lines ON_PATH(run_lines)
#define run_scattered ON_PATH(run_scattered)
#define run_row ON_PATH(run_row)
#define signed_words ON_PATH(signed_words)

#define MOST_SUMS (WIDTH == 4 ? 8 : 4) /* as many as stay in registers */
typedef int64_t signed_words __attribute__((vector_size(16 * WIDTH)));

/* A vector's worth of signed bytes, as words. */
INLINE vector bytes_at(const int8_t *from) {
#if WIDTH == 1
    return (vector)(signed_words){from[0], from[1]};
#elif WIDTH == 2
    return (vector)_mm256_cvtepi8_epi64(_mm_loadu_si32(from));
#else
    return (vector)_mm512_cvtepi8_epi64(_mm_loadu_si64(from));
#endif
}

/* `vectors` of outputs whose `y` lie side by side, and which share their `x`. */
INLINE void sum_matrix(const instruction *in, uint64_t *out, const uint64_t *x, const void *y,
                       size_t vectors, int has_bytes) {
    ptrdiff_t of_x = in->operands[1].strides[3], of_y = in->operands[2].strides[3];
    products sums[MOST_SUMS] = {0};
    for (ptrdiff_t k = 0; k < in->sizes[3]; k++)
        EACH_VECTOR(j, vectors) {
            ptrdiff_t at = k * of_y + (ptrdiff_t)j * LANES;
            add_product(sums + j, (vector){0} + x[k * of_x],
                        has_bytes ? bytes_at((const int8_t *)y + at)
                                  : words_at((const uint64_t *)y + at));
        }
    EACH_VECTOR(j, vectors) store((block *)(out + j * LANES), carried(sums[j]));
}

/* One output. */
INLINE uint64_t sum_line(const instruction *in, const uint64_t *x, const uint64_t *y) {
    ptrdiff_t of_x = in->operands[1].strides[3], of_y = in->operands[2].strides[3];
    ptrdiff_t terms = in->sizes[3], k = 0;
    products sums = {0};
    for (; of_x == 1 && of_y == 1 && k + LANES <= terms; k += LANES)
        add_product(&sums, words_at(x + k), words_at(y + k));
    for (; of_x == 0 && of_y == 1 && k + LANES <= terms; k += LANES)
        add_product(&sums, (vector){0} + *x, words_at(y + k));
    block halved = total(carried(sums));
    uint64_t sum = halved.lo + halved.hi;
    for (; k < terms; k++) sum += x[k * of_x] * y[k * of_y];
    return sum;
}

ENTRY void sum_products(const instruction *in, uint64_t *const at[]) {
    const operand *of = in->operands;
    ptrdiff_t step = of[0].strides[2], of_x = of[1].strides[2], of_y = of[2].strides[2];
    size_t count = in->sizes[2];
#define LINE(n) (at[n] + i * of[n].strides[0] + j * of[n].strides[1])
    for (ptrdiff_t i = 0; i < in->sizes[0]; i++)
        for (ptrdiff_t j = 0; j < in->sizes[1]; j++) {
            size_t k = 0;
            if (step == 1 && of_x == 0 && of_y == 1) {
                UNROLLED for (size_t vectors = MOST_SUMS; vectors; vectors /= 2)
                    for (; k + vectors * LANES <= count; k += vectors * LANES)
                        sum_matrix(in, LINE(0) + k, LINE(1), LINE(2) + k, vectors, 0);
            }
            for (; k < count; k++)
                LINE(0)[k * step] = sum_line(in, LINE(1) + k * of_x, LINE(2) + k * of_y);
        }
}

/* As words, a model's weights would not stay in the second cache from one row to the next. */
ENTRY void times_bytes(const instruction *in, uint64_t *const at[]) {
    const operand *of = in->operands;
    for (ptrdiff_t i = 0; i < in->sizes[0]; i++)
        for (ptrdiff_t j = 0; j < in->sizes[1]; j++) {
            const int8_t *y = (int8_t *)at[2] + i * of[2].strides[0] + j * of[2].strides[1];
            size_t k = 0;
            UNROLLED for (size_t vectors = MOST_SUMS; vectors; vectors /= 2)
                for (; k + vectors * LANES <= in->sizes[2]; k += vectors * LANES)
                    sum_matrix(in, LINE(0) + k, LINE(1), y + k, vectors, 1);
        }
}

/* The innermost axis has strides `o`, `a` and `b`. An output never overlaps an input. */
INLINE void run_strided(const instruction *in, uint64_t *const at[], ptrdiff_t o, ptrdiff_t a,
                        ptrdiff_t b) {
    const operand *of = in->operands;
    ptrdiff_t count = in->sizes[3];
#define EACH(value)                                                            \
    for (ptrdiff_t i = 0; i < in->sizes[0]; i++)                               \
        for (ptrdiff_t j = 0; j < in->sizes[1]; j++)                           \
            for (ptrdiff_t k = 0; k < in->sizes[2]; k++) {                     \
                uint64_t *restrict out = LINE(0) + k * of[0].strides[2];       \
                const uint64_t *x = LINE(1) + k * of[1].strides[2];            \
                const uint64_t *y = LINE(2) + k * of[2].strides[2];            \
                uint64_t sum = 0;                                              \
                (void)y, (void)sum;                                            \
                for (ptrdiff_t n = 0; n < count; n++) out[n * o] = value;      \
            }                                                                  \
    break
    switch (in->operation) {
    case COPY: EACH(x[n * a]);
    case ADD: EACH(x[n * a] + y[n * b]);
    case SUBTRACT: EACH(x[n * a] - y[n * b]);
    case MULTIPLY: EACH(x[n * a] * y[n * b]);
    case AND: EACH(x[n * a] & y[n * b]);
    case XOR: EACH(x[n * a] ^ y[n * b]);
    case SHIFT_LEFT: EACH(x[n * a] << y[n * b] % 64);
    case SHIFT_RIGHT: EACH(x[n * a] >> y[n * b] % 64);
    case AT_LEAST: EACH(x[n * a] >= y[n * b]);
    case RUNNING_SUM: EACH(sum += x[n * a]);
    }
}

/* The compiler uses vectors where it knows the strides, and these are the common ones. */
ENTRY void run_scattered(const instruction *in, uint64_t *const at[]) {
    ptrdiff_t o = in->operands[0].strides[3];
    ptrdiff_t a = in->operands[1].strides[3], b = in->operands[2].strides[3];
    if (WIDTH == 1 && o == 1 && a == 1 && b == 1) run_strided(in, at, 1, 1, 1);
    else if (WIDTH == 1 && o == 1 && a == 1 && b == 0) run_strided(in, at, 1, 1, 0);
    else if (WIDTH == 1 && o == 1 && a == 0 && b == 1) run_strided(in, at, 1, 0, 1);
    else run_strided(in, at, o, a, b);
}

/* The same for lines of at least a vector, whose inputs lie end to end or repeat one word. They are
 * most instructions, and too short for a compiler's loop to pay: its ends cost more than its body.
 * Here a line's last vector just overlaps the one before. */
INLINE void run_lines(const instruction *in, uint64_t *const at[], ptrdiff_t a, ptrdiff_t b) {
    const operand *of = in->operands;
    ptrdiff_t last = in->sizes[3] - LANES;
#define PUT(n, value)                                                      \
    {                                                                      \
        vector x = a ? words_at(xs + n) : (vector){0} + *xs;               \
        vector y = b ? words_at(ys + n) : (vector){0} + *ys;               \
        (void)y, store((block *)(out + n), value);                         \
    }
#define LINES(value)                                                       \
    for (ptrdiff_t i = 0, j = 0;; j++) {                                   \
        if (j == in->sizes[1] && (j = 0, ++i == in->sizes[0])) return;     \
        uint64_t *out = LINE(0);                                           \
        const uint64_t *xs = LINE(1), *ys = LINE(2);                       \
        for (size_t k = in->sizes[2]; k--;) {                              \
            for (ptrdiff_t n = 0; n < last; n += LANES) PUT(n, value)      \
            PUT(last, value)                                               \
            out += of[0].strides[2], xs += of[1].strides[2], ys += of[2].strides[2]; \
        }                                                                  \
    }
    switch (in->operation) {
    case COPY: LINES(x)
    case ADD: LINES(x + y)
    case SUBTRACT: LINES(x - y)
    case MULTIPLY: LINES(x * y)
    case AND: LINES(x & y)
    case XOR: LINES(x ^ y)
    case SHIFT_LEFT: LINES(x << y % 64)
    case SHIFT_RIGHT: LINES(x >> y % 64)
    }
}

INLINE void run_each(const instruction *in, uint64_t *const at[]) {
    ptrdiff_t a = in->operands[1].strides[3], b = in->operands[2].strides[3];
    int has_lines = WIDTH > 1 && in->operation <= SHIFT_RIGHT && in->sizes[3] >= LANES &&
                    in->operands[0].strides[3] == 1;
    if (has_lines && a == 1 && b == 1) run_lines(in, at, 1, 1);
    else if (has_lines && a == 1 && b == 0) run_lines(in, at, 1, 0);
    else if (has_lines && a == 0 && b == 1) run_lines(in, at, 0, 1);
    else run_scattered(in, at);
}

INLINE void run_instruction(const instruction *in, const cipher *c, uint64_t *const at[]) {
    const uint32_t *sizes = in->sizes;
    switch (in->operation) {
    case SUM_OF_PRODUCTS: sum_products(in, at); break;
    case TIMES_BYTES: times_bytes(in, at); break;
    case GATHER: gather(sizes, at[0], at[1], at[2]); break;
    case SCATTER: scatter(sizes, at[0], at[1], at[2]); break;
    case SELECT: select_nodes(sizes, at[0], (block *)at[1], at[2]); break;
    case HASH: hash_nodes(c, sizes[0], at[0], at[2]); break;
    case PACK: pack(sizes, at[0], at[1]); break;
    case UNPACK: unpack(sizes, at[0], at[1]); break;
    case SPREAD:
    case LOOK_UP:
        run_trees(c, sizes, (block *)at[0], (block *)at[2], (block *)at[3], at[4],
                  in->operation == LOOK_UP ? (block *)at[5] : NULL);
        break;
    }
}

INLINE void run_row(const stage *now, const uintptr_t starts[]) {
    const uint64_t *key = NULL;
    cipher c;
#define OPERAND(n) (uint64_t *)(starts[in->operands[n].region] + 8 * in->operands[n].offset)
    for (const instruction *in = now->instructions; in < now->instructions + now->length; in++) {
        if (in->operation < SUM_OF_PRODUCTS) {
            run_each(in, (uint64_t *[]){OPERAND(0), OPERAND(1), OPERAND(2)});
            continue;
        }
        uint64_t *at[OPERANDS];
        for (size_t n = 0; n < in->operand_count; n++) at[n] = OPERAND(n);
        /* A key is one of the row's inputs, so it changes only if its address does. */
        int is_keyed = in->operation == HASH || in->operation == SPREAD || in->operation == LOOK_UP;
        if (is_keyed && key != at[1]) set_key(&c, (const uint8_t *)(key = at[1]));
        run_instruction(in, &c, at);
    }
}

/* One call is a whole batch's exchange: it takes the partner's frame, if there is one, from byte
 * `skipped` of `theirs`, runs stage `number`, and leaves our next frame. */
TARGET void ON_PATH(run)(const batch *b, size_t number, const uint8_t *theirs, size_t skipped) {
    const stage *now = b->stages + number;
    size_t size = now->stop - now->start;
    if (theirs) take_frames(b, now - 1, theirs + skipped);
    EACH_ROW(b, p, row, earlier) {
        uintptr_t starts[REGIONS + 1] = {0};
        for (int n = 0; n < REGIONS; n++) starts[n] = start_of(b, p, row, earlier, n);
        run_row(now, starts);
        if (size) memcpy(b->frame + earlier * size, (void *)(starts[SENT] + now->start), size);
    }
}

/* Adds to `sums`. A dealer's key is a secret from its host until the check, so choices too are only
 * ever masks. */
TARGET void ON_PATH(subset_sums)(const uint8_t *key, size_t rows, size_t columns, size_t count,
                                 const uint64_t *log, uint64_t *sums) {
    enum { TILE = 256, AT_ONCE = 7 }; /* words, and subsets */
    cipher c;
    set_key(&c, key);
    for (size_t row = 0; row < rows; row++)
        for (size_t start = 0; start < count; start += TILE) {
            size_t some = at_most(count - start, TILE), vectors = (some + LANES - 1) / LANES;
            vector choices[TILE / LANES], words[TILE / LANES];
            for (size_t i = 0; i < TILE / LANES; i++)
                for (size_t n = 0; n < WIDTH; n++)
                    choices[i][2 * n] = start / 2 + i * WIDTH + n, choices[i][2 * n + 1] = row;
            for (size_t i = 0; i < vectors; i += ABREAST) hash(&c, choices + i, ABREAST);
            for (size_t column = 0; column < columns; column++) {
                words[vectors - 1] = (vector){0};
                memcpy(words, log + (row * columns + column) * count + start, 8 * some);
                for (size_t first = 0; first < SUBSETS; first += AT_ONCE) {
                    vector partial[AT_ONCE] = {0};
                    for (size_t i = 0; i < vectors; i++) {
                        vector bits = choices[i] << (64 - AT_ONCE - first);
                        UNROLLED for (int n = AT_ONCE; n--; bits += bits)
                            partial[n] += words[i] & (vector)((signed_words)bits < 0);
                    }
                    for (size_t n = 0; n < AT_ONCE && first + n < SUBSETS; n++) {
                        block halved = total(partial[n]);
                        sums[column * SUBSETS + first + n] += halved.lo + halved.hi;
                    }
                }
            }
        }
}
