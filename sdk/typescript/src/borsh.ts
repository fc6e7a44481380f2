/** Borsh codecs. Values have the HTTP API's JSON form: a fixed-size byte array is hexadecimal. */

const INITIAL_CAPACITY = 512;

/** A buffer and an offset. `advance` grows it when writing, and checks its bounds when reading. */
class Cursor {
  offset = 0;
  constructor(
    public buffer: Buffer,
    private readonly isWriting: boolean,
  ) {}

  /** Returns the offset of the next `length` bytes. It may replace `buffer`. */
  advance(length: number): number {
    const start = this.offset;
    this.offset += length;
    if (this.offset > this.buffer.length) {
      if (!this.isWriting) throw new RangeError(`expected ${length} bytes at offset ${start}`);
      this.buffer = Buffer.concat([this.buffer], this.offset + this.buffer.length);
    }
    return start;
  }
}

/** Encodes and decodes one type. */
export interface Codec<T> {
  write(cursor: Cursor, value: T): void;
  read(cursor: Cursor): T;
}
/** The type of a codec's values. */
export type Value<C> = C extends Codec<infer T> ? T : never;
type Codecs = Record<string, Codec<unknown>>;
type Fields = Record<string, unknown>;

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Buffer {
  const cursor = new Cursor(Buffer.allocUnsafe(INITIAL_CAPACITY), true);
  codec.write(cursor, value);
  return cursor.buffer.subarray(0, cursor.offset);
}

/** Decodes all of `data`, or throws. */
export function decode<T>(codec: Codec<T>, data: Buffer): T {
  const cursor = new Cursor(data, false);
  const value = codec.read(cursor);
  if (cursor.offset < data.length) throw new RangeError(`trailing bytes at ${cursor.offset}`);
  return value;
}

function defineInteger(size: 1 | 2 | 4): Codec<number> {
  return {
    write(cursor, value) {
      if (!Number.isInteger(value)) throw new RangeError(`expected an integer, got ${value}`);
      const offset = cursor.advance(size);
      cursor.buffer.writeUIntLE(value, offset, size);
    },
    read: (cursor) => cursor.buffer.readUIntLE(cursor.advance(size), size),
  };
}

export const U8 = defineInteger(1);
export const U16 = defineInteger(2);
export const U32 = defineInteger(4);
/** A `u64` that a signer chooses, such as a time. It is a `bigint` only from 2^53 on. */
export const WIDE_U64: Codec<number | bigint> = {
  write(cursor, value) {
    const offset = cursor.advance(8);
    // The highest `u64` values round to the `number` 2^64.
    cursor.buffer.writeBigUInt64LE(value === 2 ** 64 ? 2n ** 64n - 1n : BigInt(value), offset);
  },
  read(cursor) {
    const value = cursor.buffer.readBigUInt64LE(cursor.advance(8));
    return value > Number.MAX_SAFE_INTEGER ? value : Number(value);
  },
};
/** A `u64` that stays below 2^53, such as a commit number. */
export const U64: Codec<number> = {
  write: WIDE_U64.write,
  read(cursor) {
    const value = WIDE_U64.read(cursor);
    if (typeof value === "bigint") throw new RangeError(`${value} is not a safe integer`);
    return value;
  },
};

function readTag(cursor: Cursor, variantCount: number): number {
  const tag = U8.read(cursor);
  if (tag >= variantCount) throw new RangeError(`tag ${tag} is not below ${variantCount}`);
  return tag;
}

export const BOOL: Codec<boolean> = {
  write: (cursor, value) => U8.write(cursor, value ? 1 : 0),
  read: (cursor) => readTag(cursor, 2) === 1,
};
export const BYTES: Codec<Buffer> = {
  write(cursor, value) {
    U32.write(cursor, value.length);
    const offset = cursor.advance(value.length);
    cursor.buffer.set(value, offset);
  },
  read: (cursor) => cursor.buffer.subarray(cursor.advance(U32.read(cursor)), cursor.offset),
};
export const STRING: Codec<string> = {
  write: (cursor, value) => BYTES.write(cursor, Buffer.from(value)),
  read: (cursor) => BYTES.read(cursor).toString(),
};

export function defineHex(size: number): Codec<string> {
  return {
    write(cursor, value) {
      const offset = cursor.advance(size);
      if (value.length !== size * 2 || cursor.buffer.write(value, offset, "hex") !== size) {
        throw new RangeError(`expected ${size} bytes in hexadecimal, got "${value}"`);
      }
    },
    read: (cursor) => cursor.buffer.toString("hex", cursor.advance(size), cursor.offset),
  };
}

export function defineOption<T>(item: Codec<T>): Codec<T | null> {
  return {
    write(cursor, value) {
      BOOL.write(cursor, value !== null);
      if (value !== null) item.write(cursor, value);
    },
    read: (cursor) => (BOOL.read(cursor) ? item.read(cursor) : null),
  };
}

export function defineVector<T>(item: Codec<T>): Codec<T[]> {
  return {
    write(cursor, values) {
      U32.write(cursor, values.length);
      for (const value of values) item.write(cursor, value);
    },
    read(cursor) {
      const values = [];
      for (let count = U32.read(cursor); count > 0; count--) values.push(item.read(cursor));
      return values;
    },
  };
}

export function defineStruct<F extends Codecs>(fields: F): Codec<{ [K in keyof F]: Value<F[K]> }> {
  const entries = Object.entries(fields);
  return {
    write(cursor, value) {
      for (const [name, codec] of entries) codec.write(cursor, value[name]);
    },
    read(cursor) {
      const value: Fields = {};
      for (const [name, codec] of entries) value[name] = codec.read(cursor);
      return value as { [K in keyof F]: Value<F[K]> };
    },
  };
}

/** Defines an enum without fields. A value is the variant's name. */
export function defineNames<N extends string>(...names: N[]): Codec<N> {
  return {
    write(cursor, name) {
      if (!names.includes(name)) throw new RangeError(`expected one of ${names}; got "${name}"`);
      U8.write(cursor, names.indexOf(name));
    },
    read: (cursor) => names[readTag(cursor, names.length)],
  };
}

type Variant<V> = { [K in keyof V]: Record<K, Value<V[K]>> }[keyof V];

/** Defines an enum whose values are `{ variantName: payload }`. */
export function defineEnum<V extends Codecs>(variants: V): Codec<Variant<V>> {
  const names = defineNames(...Object.keys(variants));
  return {
    write(cursor, value) {
      const [[name, payload]] = Object.entries(value);
      names.write(cursor, name);
      variants[name].write(cursor, payload);
    },
    read(cursor) {
      const name = names.read(cursor);
      return { [name]: variants[name].read(cursor) } as Variant<V>;
    },
  };
}

type TaggedVariant<V> = { [K in keyof V]: { type: K & string } & Value<V[K]> }[keyof V];

/** Defines an enum whose values are `{ type: variantName, ...fields }`. */
export function defineTaggedEnum<V extends Codecs>(variants: V): Codec<TaggedVariant<V>> {
  const untagged = defineEnum<Codecs>(variants);
  return {
    write: (cursor, value) => untagged.write(cursor, { [value.type]: value }),
    read(cursor) {
      const [[type, fields]] = Object.entries(untagged.read(cursor));
      return { type, ...(fields as Fields) } as TaggedVariant<V>;
    },
  };
}

/** Defines an enum whose values are a name, or the bare payload of its last variant. */
export function defineNamesOrValue<N extends string, T>(names: N[], last: Codec<T>): Codec<N | T> {
  const named = defineNames<string>(...names);
  return {
    write(cursor, value) {
      if (typeof value === "string") return named.write(cursor, value);
      U8.write(cursor, names.length);
      last.write(cursor, value);
    },
    read: (cursor) => names[readTag(cursor, names.length + 1)] ?? last.read(cursor),
  };
}
