// Selects the property names that the build may shorten.
import { fileURLToPath } from "node:url";
import ts from "typescript";

function createProgram(): ts.Program {
  const path = fileURLToPath(new URL("../tsconfig.json", import.meta.url));
  const config = ts.getParsedCommandLineOfConfigFile(path, {}, { ...ts.sys, onUnRecoverableConfigFileDiagnostic: () => undefined });
  if (!config) throw new Error(`${path} is not a valid configuration`);
  return ts.createProgram(config.fileNames, config.options);
}

/** Returns the names of all properties that an application can reach from the exports of `entryFiles`. */
function listPublicProperties(checker: ts.TypeChecker, entryFiles: ts.SourceFile[]): string[] {
  const exported = entryFiles
    .flatMap((file) => checker.getSymbolAtLocation(file) ?? [])
    .flatMap((module) => checker.getExportsOfModule(module));
  const types = new Set(exported.flatMap((symbol) => [checker.getTypeOfSymbol(symbol), checker.getDeclaredTypeOfSymbol(symbol)]));
  const isPublicSource = (declaration: ts.Declaration | undefined) =>
    !declaration ||
    (!declaration.getSourceFile().isDeclarationFile && !(ts.getCombinedModifierFlags(declaration) & ts.ModifierFlags.Private));
  const names: string[] = [];
  for (const type of types) {
    const properties = type.getProperties().filter(({ name, declarations }) => !name.startsWith("#") && isPublicSource(declarations?.[0]));
    const signatures = [...type.getCallSignatures(), ...type.getConstructSignatures()].filter(({ declaration }) =>
      isPublicSource(declaration),
    );
    names.push(...properties.map(({ name }) => name));
    const reachable = [
      ...[...properties, ...signatures.flatMap(({ parameters }) => parameters)].map((symbol) => checker.getTypeOfSymbol(symbol)),
      ...signatures.map((signature) => signature.getReturnType()),
      ...(type.isUnionOrIntersection() ? type.types : []),
      ...checker.getIndexInfosOfType(type).map((index) => index.type),
      ...((type as ts.ObjectType).objectFlags & ts.ObjectFlags.Reference ? checker.getTypeArguments(type as ts.TypeReference) : []),
    ];
    for (const next of reachable) types.add(next);
  }
  return names;
}

/**
 * Returns the members of classes and interfaces that only this package uses. That excludes those of the public API, of any library's or platform's
 * declarations, of a codec or another object that is read by name, and those that occur as a string or without a declaration.
 */
export function listInternalProperties(entryPaths: string[]): string[] {
  const program = createProgram();
  const checker = program.getTypeChecker();
  const declared = new Set<string>();
  const reserved = new Set(
    listPublicProperties(
      checker,
      entryPaths.flatMap((path) => program.getSourceFile(path) ?? []),
    ),
  );
  const isReadByName = (member: ts.Node, object: ts.ObjectLiteralExpression) => {
    const expected = checker.getContextualType(object);
    const alternatives = expected?.isUnion() ? expected.types : expected ? [expected] : [];
    const isCodec = ["read", "write"].every((method) => checker.getTypeAtLocation(member).getProperty(method));
    return isCodec || alternatives.some((type) => type.flags & (ts.TypeFlags.Any | ts.TypeFlags.Unknown) || type.getStringIndexType());
  };
  for (const file of program.getSourceFiles()) {
    const visitNode = (node: ts.Node) => {
      const isMember =
        ts.isClassElement(node) ||
        ts.isTypeElement(node) ||
        ts.isObjectLiteralElement(node) ||
        ts.isParameterPropertyDeclaration(node, node.parent);
      if (isMember && node.name && ts.isIdentifier(node.name)) {
        if (!ts.isObjectLiteralExpression(node.parent)) (file.isDeclarationFile ? reserved : declared).add(node.name.text);
        else if (isReadByName(node, node.parent)) reserved.add(node.name.text);
      }
      if (!file.isDeclarationFile) {
        if (ts.isStringLiteralLike(node) && !ts.isLiteralTypeNode(node.parent)) reserved.add(node.text);
        if (ts.isPropertyAccessExpression(node) && !((checker.getSymbolAtLocation(node.name)?.flags ?? 0) & ts.SymbolFlags.ClassMember))
          reserved.add(node.name.text);
      }
      ts.forEachChild(node, visitNode);
    };
    visitNode(file);
  }
  return [...declared].filter((name) => !reserved.has(name));
}
