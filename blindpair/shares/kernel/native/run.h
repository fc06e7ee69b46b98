/* Runs a stage of a script. Included once for each PATH, from `path.h`; see `plain/run.py`. */

#define run_trees ON_PATH(run_trees)
#define sum_products ON_PATH(sum_products)
#define run_line ON_PATH(run_line)
#define run_each ON_PATH(run_each)

/* For `count` outputs. The first loop is for a matrix: it keeps a run of sums in registers. */
INLINE void sum_products(const instruction *in, uint64_t *out, const uint64_t *x,
                         const uint64_t *y) {
    enum { RUN = 16 };
    const int32_t *of_x = in->operands[1].strides, *of_y = in->operands[2].strides;
    ptrdiff_t count = in->sizes[2], terms = in->sizes[3], step = in->operands[0].strides[2], i = 0;
    for (; of_x[2] == 0 && of_y[2] == 1 && step == 1 && i + RUN <= count; i += RUN) {
        vector sums[RUN / 2 / WIDTH] = {0};
        for (ptrdiff_t k = 0; k < terms; k++)
            for (int j = 0; j < RUN / 2 / WIDTH; j++)
                sums[j] += x[k * of_x[3]] * load((const block *)(y + k * of_y[3] + i) + j * WIDTH);
        memcpy(out + i, sums, sizeof sums);
    }
    for (; i < count; i++) {
        const uint64_t *a = x + i * of_x[2], *b = y + i * of_y[2];
        uint64_t sum = 0;
        for (ptrdiff_t k = 0; k < terms; k++) sum += a[k * of_x[3]] * b[k * of_y[3]];
        out[i * step] = sum;
    }
}

/* The innermost axis. */
INLINE void run_line(const instruction *in, uint64_t *out, const uint64_t *x, const uint64_t *y) {
    ptrdiff_t count = in->sizes[3], o = in->operands[0].strides[3];
    ptrdiff_t a = in->operands[1].strides[3], b = in->operands[2].strides[3];
    uint64_t sum = 0;
#define EACH(value)                                           \
    for (ptrdiff_t i = 0; i < count; i++) out[i * o] = value; \
    break
    switch (in->operation) {
    case COPY: EACH(x[i * a]);
    case ADD: EACH(x[i * a] + y[i * b]);
    case SUBTRACT: EACH(x[i * a] - y[i * b]);
    case MULTIPLY: EACH(x[i * a] * y[i * b]);
    case SHIFT_RIGHT: EACH(x[i * a] >> y[i * b] % 64);
    case AT_LEAST: EACH(x[i * a] >= y[i * b]);
    case RUNNING_SUM: EACH(sum += x[i * a]);
    }
}

INLINE void run_each(const instruction *in, uint64_t *const at[]) {
    const operand *of = in->operands;
#define AT(n, k) (at[n] + i * of[n].strides[0] + j * of[n].strides[1] + k * of[n].strides[2])
    for (ptrdiff_t i = 0; i < in->sizes[0]; i++)
        for (ptrdiff_t j = 0; j < in->sizes[1]; j++) {
            if (in->operation == SUM_OF_PRODUCTS) sum_products(in, AT(0, 0), AT(1, 0), AT(2, 0));
            else
                for (ptrdiff_t k = 0; k < in->sizes[2]; k++)
                    run_line(in, AT(0, k), AT(1, k), AT(2, k));
        }
}

INLINE void run_trees(const instruction *in, uint64_t *const at[], block *nodes, block *spare) {
    block *out = (block *)at[0], *sprouts = (block *)at[2];
    block *tape = in->operation == DEAL ? out : (block *)at[3];
    forest f = {in->sizes[0], in->sizes[1], (uint8_t *)at[1], tape};
    uint64_t side = in->sizes[2];
    if (in->operation == DEAL) deal(in->plan, &f, sprouts, at[3], (block *)at[4], nodes, spare);
    else if (in->operation == SPREAD) spread(in->plan, &f, side, sprouts, at[4], out, nodes);
    else look_up(in->plan, &f, side, sprouts, at[4], out, nodes, spare);
}

/* `starts` is (REGIONS, rows). `nodes` and `spare` are the trees' scratch. */
TARGET void ON_PATH(run)(const instruction *stage, size_t length, const uintptr_t *starts,
                         size_t rows, block *nodes, block *spare) {
    for (size_t row = 0; row < rows; row++)
        for (const instruction *in = stage; in < stage + length; in++) {
            uint64_t *at[OPERANDS];
            for (int n = 0; n < (in->plan ? OPERANDS : 3); n++) {
                const operand *of = &in->operands[n];
                uintptr_t start = of->region < REGIONS ? starts[of->region * rows + row] : 0;
                at[n] = (uint64_t *)(start + 8 * of->offset);
            }
            if (in->plan) run_trees(in, at, nodes, spare);
            else if (in->operation == GATHER) gather(in, at[0], at[1], at[2]);
            else if (in->operation == SCATTER) scatter(in, at[0], at[1], at[2]);
            else run_each(in, at);
        }
}
