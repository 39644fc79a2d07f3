import { encodeText, formatLatin1, type Hex, hexToBytes } from "./bytes.js";
import { check } from "./check.js";
import {
  checkFormatVersion,
  type Codec,
  encode,
  FORMAT_VERSION,
  hash,
  type Infer,
  merge,
  publicKey,
  signature,
  string,
  struct,
  uint,
} from "./codec.js";
import { buildStatement, hashBytes, hashHex } from "./hash.js";
import { MAX_TREE_SIZE, TreeHead } from "./merkle.js";
import { verifySignature } from "./signature.js";
import {
  ACTIVATION_KEY,
  Binding,
  type ChainLink,
  readChainLink,
  writeChainLink,
  FORMAT_2_NONCE_FLAG,
  hasFormat2,
  describeVersion,
  getRegistrationKey,
  OperationId,
  UnsignedWrite,
  type Write,
  WriteNonce,
} from "./write.js";

const DirectoryName = string(64);
const DescriptorFields = struct({
  directory: DirectoryName,
  owner: publicKey,
  generation: uint,
  serverKey: publicKey,
  initialStateRoot: hash,
});
/** The format version of a descriptor with a write nonce. */
const BOUND_DESCRIPTOR_VERSION = 2;
const WRITE_NONCE_BITS = 48;

/** Everything that the validity of a log depends on. */
export const LogDescriptor: Codec<Infer<typeof DescriptorFields> & { writeNonce?: number }> = {
  write(writer, descriptor) {
    writer.writeUint(descriptor.writeNonce ? BOUND_DESCRIPTOR_VERSION : FORMAT_VERSION);
    if (descriptor.writeNonce) WriteNonce.write(writer, descriptor.writeNonce);
    DescriptorFields.write(writer, descriptor);
  },
  read(reader) {
    const version = reader.readUint();
    if (version === BOUND_DESCRIPTOR_VERSION) return { writeNonce: WriteNonce.read(reader), ...DescriptorFields.read(reader) };
    checkFormatVersion(version);
    return DescriptorFields.read(reader);
  },
};
export type LogDescriptor = Infer<typeof LogDescriptor>;

/** A tree head signed by the server. A checkpoint held by a client is a view. */
export const Checkpoint = merge(TreeHead, struct({ signature }));
export type Checkpoint = Infer<typeof Checkpoint>;

const EndorsementFields = struct({ operationId: OperationId, signature });
const [ABSENT, UNBOUND, BOUND, CHAINED, ONLINE_KEY_OFFSET] = [0, 1, 2, 3, 2];

/** The owner's signature on a publisher's registration. The other fields follow from any write made under it. */
export type Endorsement = Infer<typeof EndorsementFields> & ChainLink & { binding?: Binding; signer?: Hex };

/** The layout of an endorsement that may be absent. */
export const OptionalEndorsement: Codec<Endorsement | undefined> = {
  write(writer, endorsement) {
    const kind = endorsement?.predecessor ? CHAINED : endorsement?.binding ? BOUND : endorsement ? UNBOUND : ABSENT;
    writer.writeUint(kind + (endorsement?.signer ? ONLINE_KEY_OFFSET : 0));
    if (endorsement?.signer) publicKey.write(writer, endorsement.signer);
    if (endorsement?.binding) Binding.write(writer, endorsement.binding);
    if (endorsement) writeChainLink(writer, endorsement);
    if (endorsement) EndorsementFields.write(writer, endorsement);
  },
  read(reader) {
    let kind = reader.readUint(CHAINED + ONLINE_KEY_OFFSET);
    const signed = kind > CHAINED ? { signer: publicKey.read(reader) } : {};
    if (signed.signer) kind -= ONLINE_KEY_OFFSET;
    const bound = kind >= BOUND ? { binding: Binding.read(reader) } : {};
    const chained = kind === CHAINED ? readChainLink(reader, bound.binding) : {};
    return kind === ABSENT ? undefined : { ...signed, ...bound, ...chained, ...EndorsementFields.read(reader) };
  },
};

/** Verifies the signatures of one log. */
export class Log {
  readonly id: Hex;
  readonly directoryId: Hex;
  /** The least size of a view whose reads all cosignatures verified so far confirm. */
  minReadSize = 0;
  /** The first key, and the online key of each verified owner policy. */
  readonly ownerKeys: Set<Hex>;

  constructor(readonly descriptor: LogDescriptor) {
    this.id = hashBytes(buildStatement("log", encode(LogDescriptor, descriptor)));
    this.directoryId = hashBytes(buildStatement("directory", encode(DirectoryName, descriptor.directory), descriptor.owner));
    this.ownerKeys = new Set([descriptor.owner]);
  }

  /** Checks the size and the server's signature on the C2SP checkpoint text. */
  async verifyCheckpoint({ size, root, signature }: Checkpoint): Promise<void> {
    check(size > 0 && size <= MAX_TREE_SIZE, `checkpoint size ${size} is outside 1 to ${MAX_TREE_SIZE}`);
    const origin = `${this.descriptor.directory}/${this.id}`;
    const body = encodeText(`${origin}\n${size}\n${btoa(formatLatin1(hexToBytes(root)))}\n`);
    check(
      await verifySignature(this.descriptor.serverKey, body, signature),
      `checkpoint of size ${size} is not signed by the server of ${origin}`,
    );
  }

  /** Throws unless the server has signed `head` as a proposal or as a checkpoint. A proposal is no view. */
  async verifyProposal(head: Checkpoint): Promise<void> {
    const statement = buildStatement("log-proposal", this.id, encode(TreeHead, head));
    const isProposal =
      head.size > 0 && head.size <= MAX_TREE_SIZE && (await verifySignature(this.descriptor.serverKey, statement, head.signature));
    if (!isProposal) await this.verifyCheckpoint(head);
  }

  /** Returns the bytes that the signer of `write` signs. They are the same in every log of the directory. */
  buildWriteStatement(write: UnsignedWrite): Uint8Array {
    return buildStatement("write", this.directoryId, encode(UnsignedWrite, write));
  }

  /** Returns the binding of a new write. */
  getBinding(): Binding | undefined {
    const { writeNonce, generation } = this.descriptor;
    return writeNonce ? { nonce: writeNonce, originGeneration: generation } : undefined;
  }

  /** Reports whether the owner states that the log starts with every confirmed write of that earlier `generation`. The high bits of its nonce count those logs. */
  keepsConfirmedWrites(generation: number): boolean {
    const distance = this.descriptor.generation - generation;
    return (
      distance > 0 &&
      distance * 2 ** WRITE_NONCE_BITS < (this.descriptor.writeNonce ?? 0) - (hasFormat2(this.getBinding()) ? FORMAT_2_NONCE_FLAG : 0)
    );
  }

  /** Reports whether `write` is for the entries of this log in a state whose record at `ACTIVATION_KEY` is `activation`. */
  acceptsBinding(write: UnsignedWrite, activation?: Write): boolean {
    return write.binding?.nonce === (activation && this.isActivation(activation) ? activation.binding?.nonce : this.descriptor.writeNonce);
  }

  /** Reports whether `write` activates entry format 2 in this log. It does not verify the signature. */
  isActivation(write: UnsignedWrite): boolean {
    const { owner, generation, writeNonce = 0 } = this.descriptor;
    return (
      write.key === ACTIVATION_KEY &&
      writeNonce <= FORMAT_2_NONCE_FLAG &&
      hasFormat2(write.binding) &&
      write.binding?.originGeneration === generation &&
      write.version === 1 &&
      write.tombstone &&
      !write.predecessor &&
      write.registrationVersion === 0 &&
      write.signer === owner &&
      hashBytes(buildStatement("activation", this.id)).startsWith(write.operationId)
    );
  }

  /** Reports whether `write.signer` signed `write`. */
  isSigned(write: Write): Promise<boolean> {
    return verifySignature(write.signer, this.buildWriteStatement(write), write.signature);
  }

  /** Reports whether the signer of `write` is the publisher in `registration`. A write that names no registration is left to the owner policy. */
  isAuthorized(write: Write, registration: Write | undefined): boolean {
    if (write.registrationVersion === 0) return true;
    return (
      registration?.tombstone === false &&
      registration.version === write.registrationVersion &&
      registration.valueHash === hashHex(write.signer)
    );
  }

  /** Reports whether `record` or `endorsement` names an owner's key that is not in `ownerKeys`. The record of a policy may have any signer. */
  needsPolicies(record: Write | undefined, endorsement: Endorsement | undefined): boolean {
    const signer =
      record?.registrationVersion === 0 && !(record.policy && record.key.startsWith("\0")) ? record.signer : endorsement?.signer;
    return signer !== undefined && !this.ownerKeys.has(signer);
  }

  /** Checks that the owner or an endorsed publisher signed `record`. Whether that registration was current is left to the audit. */
  async verifyRecord(record: Write, endorsement: Endorsement | undefined): Promise<void> {
    const key = getRegistrationKey(record.key);
    const signer = this.descriptor.owner;
    const registration: Write | undefined =
      key && endorsement
        ? {
            key,
            version: record.registrationVersion,
            tombstone: false,
            valueHash: hashHex(record.signer),
            registrationVersion: 0,
            signer,
            ...endorsement,
          }
        : undefined;
    const subject = `record of ${describeVersion(record)}`;
    check(this.isAuthorized(record, registration) && !this.needsPolicies(record, endorsement), `${subject} is unauthorized`);
    const [isSigned, isEndorsed] = await Promise.all([this.isSigned(record), !registration || this.isSigned(registration)]);
    check(isSigned && isEndorsed, `${subject} has an invalid signature or endorsement`);
  }
}
