/** The thread in which replays run. It is given each model once, and answers each query in turn. */

import type { Bytes } from "../base/bytes.ts";
import { type Model, parseModel } from "../model/model.ts";
import type { Query } from "../mpc/asker.ts";
import { replay } from "./replay.ts";

export type Task = { readonly file: Bytes } | { readonly query: Query };

let model: Model | null = null;

addEventListener("message", ({ data }: MessageEvent<Task>) => {
  if ("file" in data) model = parseModel(data.file);
  else if (model) postMessage(replay(model, data.query));
});
