/** The files of an import and of an export, which are streamed. */

import { randomUUID } from "node:crypto";
import { renameSync, statSync } from "node:fs";
import { type FileHandle, open, realpath, rm } from "node:fs/promises";
import { basename, dirname, join } from "node:path";

const CHUNK_BYTES = 1 << 20;

/** A SQLite file whose last bytes can be read only if the file by itself holds one committed state. */
export class ImportSource {
  private constructor(
    private readonly path: string,
    private readonly file: FileHandle,
    readonly sizeBytes: number,
    private readonly modifiedAtNs: bigint,
  ) {}

  static async open(givenPath: string): Promise<ImportSource> {
    // SQLite keeps its other files beside the target of a symbolic link.
    const path = await realpath(givenPath);
    const file = await open(path);
    try {
      const { size, mtimeNs } = await file.stat({ bigint: true });
      const source = new ImportSource(path, file, Number(size), mtimeNs);
      await source.#checkUnchanged();
      return source;
    } catch (error) {
      await file.close();
      throw error;
    }
  }

  async *readChunks(): AsyncGenerator<Uint8Array> {
    for (let offset = 0; offset < this.sizeBytes;) {
      const buffer = Buffer.allocUnsafe(Math.min(CHUNK_BYTES, this.sizeBytes - offset));
      const { bytesRead } = await this.file.read(buffer, 0, buffer.length, offset);
      if (bytesRead === 0) {
        throw this.#createError(" changed during the upload");
      }
      offset += bytesRead;
      if (offset === this.sizeBytes) {
        await this.#checkUnchanged();
      }
      yield buffer.subarray(0, bytesRead);
    }
  }

  close(): Promise<void> {
    return this.file.close();
  }

  async #checkUnchanged(): Promise<void> {
    if ((await readFirstByte(`${this.path}-wal`)) !== undefined) {
      throw this.#createError("-wal may hold commits that the database file lacks");
    }
    // SQLite fills in the journal's header before it writes the database file, and a commit removes or zeroes it.
    if (await readFirstByte(`${this.path}-journal`)) {
      throw this.#createError("-journal shows that the database file may hold part of a transaction");
    }
    if ((await this.file.stat({ bigint: true })).mtimeNs !== this.modifiedAtNs) {
      throw this.#createError(" changed during the upload");
    }
  }

  #createError(cause: string): Error {
    return new Error(`${this.path}${cause}; import a copy made with \`VACUUM INTO\``);
  }
}

function hasContent(path: string): boolean {
  return Boolean(statSync(path, { throwIfNoEntry: false })?.size);
}

async function readFirstByte(path: string): Promise<number | undefined> {
  if (!hasContent(path)) {
    return undefined;
  }
  const file = await open(path);
  try {
    const { buffer, bytesRead } = await file.read(Buffer.alloc(1), 0, 1, 0);
    return bytesRead === 0 ? undefined : buffer[0];
  } finally {
    await file.close();
  }
}

/** Replaces `path` once `chunks` has ended without an error and is on disk, unless `signal` has aborted by then. */
export async function writeExport(path: string, chunks: AsyncIterable<Uint8Array>, signal: AbortSignal): Promise<void> {
  checkNoLogFiles(path);
  const temporaryPath = join(dirname(path), `.${basename(path)}.${randomUUID()}`);
  try {
    const file = await open(temporaryPath, "wx", 0o600);
    try {
      // A socket delivers 64 KiB at a time, and each write is a round trip to Node's thread pool.
      const unwritten: Uint8Array[] = [];
      let unwrittenBytes = 0;
      for await (const chunk of chunks) {
        unwritten.push(chunk);
        unwrittenBytes += chunk.length;
        if (unwrittenBytes >= CHUNK_BYTES) {
          await file.writeFile(Buffer.concat(unwritten.splice(0)));
          unwrittenBytes = 0;
        }
      }
      await file.writeFile(Buffer.concat(unwritten));
      await file.sync();
    } finally {
      await file.close();
    }
    // Without an `await` in between, since `path` may hold a later export once the call has been aborted.
    signal.throwIfAborted();
    checkNoLogFiles(path);
    renameSync(temporaryPath, path);
  } finally {
    await rm(temporaryPath, { force: true });
  }
  // Windows cannot open a directory.
  if (process.platform !== "win32") {
    const directory = await open(dirname(path));
    await directory.sync().finally(() => directory.close());
  }
}

function checkNoLogFiles(databasePath: string): void {
  const path = [`${databasePath}-wal`, `${databasePath}-journal`].find(hasContent);
  if (path) {
    throw new Error(
      `${path} belongs to an earlier database, and SQLite would apply it to the export; remove it, or use another path`,
    );
  }
}
