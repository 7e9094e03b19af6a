//! Each directory of the crate imports only lower ones.

use std::{collections::BTreeMap, fs, path::Path};

use syn::{UseTree, visit::Visit};

/// From bottom to top. `interface` has the driver's inputs and outputs, which every layer produces or consumes.
const LAYERS: [&str; 13] = [
    "test_support",
    "interface",
    "context",
    "rpc",
    "local_log",
    "replication",
    "confirmation",
    "membership",
    "snapshots",
    "bulletins",
    "fleet",
    "budget",
    "replica",
];

/// The segments of every import and every other path in a file.
#[derive(Default)]
struct PathCollector(Vec<Vec<String>>);

impl PathCollector {
    fn add_imports(&mut self, prefix: &[String], tree: &UseTree) {
        let append_segment = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add_imports(&append_segment(&path.ident), &path.tree),
            UseTree::Name(name) => self.0.push(append_segment(&name.ident)),
            UseTree::Rename(rename) => self.0.push(append_segment(&rename.ident)),
            UseTree::Glob(_) => self.0.push(prefix.to_vec()),
            UseTree::Group(group) => group
                .items
                .iter()
                .for_each(|item| self.add_imports(prefix, item)),
        }
    }
}

impl Visit<'_> for PathCollector {
    fn visit_use_tree(&mut self, tree: &UseTree) {
        self.add_imports(&[], tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.0.push(
            path.segments
                .iter()
                .map(|segment| segment.ident.to_string())
                .collect(),
        );
        syn::visit::visit_path(self, path);
    }
}

fn collect_paths(file: &Path) -> Vec<Vec<String>> {
    let mut collector = PathCollector::default();
    collector.visit_file(&syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap());
    collector.0
}

/// Lists the paths under `directory` that start at a name of the crate's root whose rank exceeds `max_rank`.
fn find_upward_paths(
    directory: &Path,
    ranks: &BTreeMap<String, usize>,
    max_rank: usize,
) -> Vec<String> {
    let mut violations = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let file = entry.unwrap().path();
        if file.is_dir() {
            violations.extend(find_upward_paths(&file, ranks, max_rank));
        } else if file.extension().is_some_and(|extension| extension == "rs") {
            let is_upward = |path: &Vec<String>| matches!(&path[..], [root, name, ..] if root == "crate" && ranks.get(name) > Some(&max_rank));
            let paths = collect_paths(&file).into_iter().filter(is_upward);
            violations.extend(paths.map(|path| format!("{}: {}", file.display(), path.join("::"))));
        }
    }
    violations
}

#[test]
fn no_directory_imports_a_higher_layer() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut ranks: BTreeMap<_, _> = LAYERS.map(String::from).into_iter().zip(0..).collect();
    // A re-exported item has the rank of its directory.
    for path in collect_paths(&source_directory.join("lib.rs")) {
        if let Some(&rank) = ranks.get(&path[0]) {
            ranks.insert(path[path.len() - 1].clone(), rank);
        }
    }
    let mut violations = Vec::new();
    for entry in fs::read_dir(&source_directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() && name != "tests" {
            violations.extend(find_upward_paths(&entry.path(), &ranks, ranks[&name]));
        }
    }
    assert_eq!(violations, [""; 0]);
    let router_paths =
        find_upward_paths(&source_directory.join("replica"), &ranks, ranks["context"]);
    assert!(
        !router_paths.is_empty(),
        "the router's imports are not found"
    );
}
