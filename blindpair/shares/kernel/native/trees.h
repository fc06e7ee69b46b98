/* Point-function trees. Included once for each PATH, from `path.h`; see `plain/trees.py`. */

#define when_marked ON_PATH(when_marked)
#define split ON_PATH(split)
#define weigh_lane ON_PATH(weigh_lane)
#define weigh ON_PATH(weigh)
#define expand_top ON_PATH(expand_top)
#define descend ON_PATH(descend)
#define look_up ON_PATH(look_up)
#define spread ON_PATH(spread)
#define deal ON_PATH(deal)
#define deal_level ON_PATH(deal_level)
#define deal_payloads ON_PATH(deal_payloads)

/* `word` in each block whose node ends in 1, and zero in the others. */
INLINE vector when_marked(vector nodes, vector word) { return -(SHUFFLE(nodes, 0, 0) & 1) & word; }

/* Writes each node's two children. Either may take the place of the nodes. */
INLINE void split(const cipher *c, const block *nodes, size_t count, block correction, block *left,
                  block *right) {
    vector word = repeat(correction);
    for (size_t i = 0; i < count; i += WIDTH) {
        vector node = load(nodes + i), child = hash_node(c, node) ^ when_marked(node, word);
        store(left + i, child);
        store(right + i, child ^ node);
    }
}

/* The weighted sum of one lane's hashes, and of the nodes' `marks` if they are asked for. Flipping
 * bit 31 makes a hash's low half signed, and 2^31 less: so the sum comes out short by 2^31 times
 * the total of the weights. */
INLINE block weigh_lane(const cipher *c, scales s, size_t lane, uint64_t *marks) {
    vector tweak = repeat(payload_tweak(lane)), flip = repeat((block){BIT_31, BIT_31});
    vector low = {0}, high = {0}, marked = {0};
    for (; s.runs; s.runs--, s.nodes += s.run)
        for (size_t i = s.first; i < s.first + s.run; i += WIDTH) {
            vector node = load(s.nodes + (i & s.wrap)), weight = load(s.weights + (i & s.wrap)),
                   hashed = hash(c, node, tweak, flip);
            low += times(hashed, weight);
            high += times(hashed >> 32, weight);
            marked += times(node & 1, weight);
        }
    block sum = {0, 0};
    low += high << 32;
    for (int i = 0; i < WIDTH; i++) {
        sum = plus(sum, (block){low[2 * i], low[2 * i + 1]});
        if (marks) *marks += marked[2 * i];
    }
    return sum;
}

/* Adds the weighted payloads of `lanes` lanes from `first_lane` on to `sums`, or takes them off.
 * A payload is a hash, plus the lane's word of `tape` if its node is marked. */
INLINE void weigh(const cipher *c, scales s, size_t first_lane, size_t lanes, const block *tape,
                  uint64_t negated, block *sums) {
    uint64_t marks = 0;
    for (size_t lane = 0; lane < lanes; lane++) {
        block sum = lane ? weigh_lane(c, s, first_lane + lane, NULL)
                         : weigh_lane(c, s, first_lane, &marks);
        sum = plus(sum, (block){marks * tape[lane].lo, marks * tape[lane].hi});
        sums[lane] = plus(sums[lane], negate_if(negated, sum));
    }
}

/* Leaves all nodes at depth `top_bits` in `nodes`, in order. */
INLINE void expand_top(const cipher *c, const plan *p, const block *sprouts, const block *tape,
                       block *nodes) {
    memcpy(nodes, sprouts, sizeof(block) << sprout_bits(p));
    for (size_t level = 0, count = SPROUT_NODES; level < top_levels(p); level++, count *= 2)
        split(c, nodes, count, tape[level], nodes, nodes + count);
}

/* Adds the borrow at each of the table's steps. `path` starts with a run of nodes on the opened
 * value's path, one for each step. After it come runs of the nodes on the path's nearer side: those
 * above it, or those below it, whose sum is taken from their ancestor's. That ancestor ends the
 * group before, so it is counted there, where it often cancels. */
INLINE void descend(const cipher *c, const plan *p, size_t lanes, uint64_t opened,
                    const block *tape, block *path, size_t run, block *sums) {
    uint64_t digits = opened >> p->stub;
    for (size_t group = 0, bit = p->grouped_bits; group < p->group_count; group++) {
        uint64_t above = is_high(digits, bit);
        size_t near = 0;
        for (size_t level = 0; level < p->group_bits[group]; level++, tape++) {
            uint64_t turn = digits >> --bit & 1;
            block *others = path + run, *sibling = others + 2 * near * run;
            split(c, others, near * run, *tape, others, others + near * run);
            split(c, path, run, *tape, turn ? sibling : path, turn ? path : sibling);
            near = 2 * near + (turn != above);
        }
        size_t with_path = above != is_high(digits, bit);
        scales nearer = {path + run * !with_path, p->step_weights, near + with_path, run, 0, -1};
        weigh(c, nearer, 0, lanes, tape, !above, sums);
        tape += lanes;
    }
    if (p->stub && !(opened & 1))
        weigh(c, (scales){path, p->step_weights, 1, run, 0, -1}, lanes, lanes, tape, 0, sums);
}

/* `sums` is (trees, lanes). `nodes` and `path` are scratch. */
ENTRY void look_up(const plan *p, const forest *f, uint64_t side, const block *sprouts,
                   const uint64_t *opened, block *sums, block *nodes, block *path) {
    size_t size = (size_t)1 << p->top_bits, lanes = f->lanes, stride = tree_blocks(p, f);
    size_t run = (p->step_count + WIDTH - 1) / WIDTH * WIDTH;
    size_t weighty = p->weighty_count + WIDTH < size ? p->weighty_count + WIDTH - 1 : size;
    block short_by = {BIT_31 * p->top_total, BIT_31 * p->top_total}, padded[WIDTH] = {{0, 0}};
    cipher c;
    set_key(&c, f->key);
    for (size_t tree = 0; tree < f->trees; tree++, sprouts += SPROUT_NODES, sums += lanes) {
        const block *tape = f->tape + tree * stride;
        prefetch(tape + stride, stride * sizeof(block));
        prefetch(sprouts + SPROUT_NODES, SPROUT_NODES * sizeof(block));
        uint64_t digits = opened[tree] >> p->stub, top = digits >> p->grouped_bits;
        uint64_t borrowed = top - !is_high(digits, p->grouped_bits);
        const block *weights = p->top_weights + (-borrowed & (size - 1));
        if (size < WIDTH) weights = memcpy(padded, weights, size * sizeof(block));
        expand_top(&c, p, sprouts, tape, nodes);
        tape += top_levels(p);
        size_t first = (p->first_weighty + borrowed) & (size - 1) & -WIDTH;
        for (size_t lane = 0; lane < lanes; lane++) sums[lane] = short_by;
        weigh(&c, (scales){nodes, weights, 1, weighty, first, size - 1}, 0, lanes, tape, 0, sums);
        for (size_t i = 0; i < run; i++) path[i] = nodes[(top - p->steps[i]) & (size - 1)];
        descend(&c, p, lanes, opened[tree], tape + lanes, path, run, sums);
        for (size_t lane = 0; lane < lanes; lane++) sums[lane] = negate_if(side, sums[lane]);
    }
}

/* `units` is (trees, 2^top_bits): shares of the one-hot vector of each opened value. */
ENTRY void spread(const plan *p, const forest *f, uint64_t side, const block *sprouts,
                  const uint64_t *opened, block *units, block *nodes) {
    size_t size = (size_t)1 << p->top_bits;
    cipher c;
    set_key(&c, f->key);
    for (size_t tree = 0; tree < f->trees; tree++, sprouts += SPROUT_NODES, units += size) {
        const block *tape = f->tape + tree * tree_blocks(p, f);
        vector tweak = repeat(payload_tweak(0)), word = repeat(tape[top_levels(p)]);
        expand_top(&c, p, sprouts, tape, nodes);
        for (size_t i = 0; i < size; i += WIDTH) {
            vector node = load(nodes + i);
            store(nodes + i, hash(&c, node, tweak, (vector){0}) + when_marked(node, word));
        }
        for (size_t i = 0; i < size; i++)
            units[i] = negate_if(side, nodes[(opened[tree] - i) & (size - 1)]);
    }
}

/* One level of all a row's trees. `nodes` holds each tree's two nodes on the mask's path. */
INLINE void deal_level(const cipher *c, size_t trees, const uint64_t *masks, size_t bit,
                       block *nodes, block *hashes, block *tape, size_t stride) {
    for (size_t i = 0; i < 2 * trees; i += WIDTH) store(hashes + i, hash_node(c, load(nodes + i)));
    for (size_t tree = 0; tree < trees; tree++, nodes += 2, hashes += 2, tape += stride) {
        uint64_t turn = masks[tree] >> bit & 1;
        pair hashed[2] = {as_pair(hashes), as_pair(hashes + 1)};
        pair word = hashed[0] ^ hashed[1] ^ when(turn ^ 1, as_pair(nodes) ^ as_pair(nodes + 1));
        for (int side = 0; side < 2; side++)
            put(nodes + side,
                hashed[side] ^ when(nodes[side].lo & 1, word) ^ when(turn, as_pair(nodes + side)));
        put(tape, word);
    }
}

/* With `masks` these are the stubs: further lanes, which are zero where the mask is even. */
INLINE void deal_payloads(const cipher *c, const forest *f, const block *wanted,
                          const uint64_t *masks, const block *nodes, block *hashes, block *tape,
                          size_t stride) {
    for (size_t lane = 0; lane < f->lanes; lane++) {
        vector tweak = repeat(payload_tweak(masks ? f->lanes + lane : lane));
        for (size_t i = 0; i < 2 * f->trees; i += WIDTH)
            store(hashes + i, hash(c, load(nodes + i), tweak, (vector){0}));
        for (size_t tree = 0; tree < f->trees; tree++) {
            block goal =
                xor_if((block){0, 0}, masks ? masks[tree] & 1 : 1, wanted[tree * f->lanes + lane]);
            block a = hashes[2 * tree], b = hashes[2 * tree + 1];
            block gap = {goal.lo - a.lo + b.lo, goal.hi - a.hi + b.hi};
            tape[tree * stride + lane] = negate_if(nodes[2 * tree + 1].lo & 1, gap);
        }
    }
}

/* Writes the tape. `marked` is (trees, 2), and `wanted` (trees, lanes). The rest is scratch. */
ENTRY void deal(const plan *p, const forest *f, const block *marked, const uint64_t *masks,
                const block *wanted, block *nodes, block *hashes) {
    size_t trees = f->trees, stride = tree_blocks(p, f), bit = p->grouped_bits + p->stub;
    block *tape = f->tape;
    cipher c;
    set_key(&c, f->key);
    memcpy(nodes, marked, 2 * trees * sizeof(block));
    for (size_t level = sprout_bits(p); level < p->top_bits; level++)
        deal_level(&c, trees, masks, bit + level, nodes, hashes, tape++, stride);
    for (size_t group = 0;; group++) {
        deal_payloads(&c, f, wanted, NULL, nodes, hashes, tape, stride);
        tape += f->lanes;
        if (group == p->group_count) break;
        for (size_t level = 0; level < p->group_bits[group]; level++)
            deal_level(&c, trees, masks, --bit, nodes, hashes, tape++, stride);
    }
    if (p->stub) deal_payloads(&c, f, wanted, masks, nodes, hashes, tape, stride);
}
