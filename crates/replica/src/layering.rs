//! A test that the crate's modules have no import cycles.

use std::fs;
use std::path::Path;

/// The top-level modules, lowest first. Each may import only from those before it.
const LAYERS: &str = "config histogram founding walk api status message job effect context aimd budget superblock \
    cluster repair log apply scrub archive request recovery offline restore replica";

/// The first name of each path that follows `prefix`, in a source file without its comments.
fn paths_after(prefix: &str, source: &str) -> Vec<String> {
    let code: String = source
        .lines()
        .filter(|line| !line.trim().starts_with("//"))
        .collect();
    let first_name = |path: &str| {
        path.trim()
            .chars()
            .take_while(|&it| it.is_alphanumeric() || it == '_')
            .collect()
    };
    let mut names = Vec::new();
    for rest in code.split(prefix).skip(1) {
        match rest.strip_prefix('{').and_then(|list| list.split_once('}')) {
            Some((list, _)) => names.extend(list.split(',').map(first_name)),
            None => names.push(first_name(rest)),
        }
    }
    names
}

#[test]
fn each_module_imports_only_from_the_layers_below_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let lib = fs::read_to_string(root.join("lib.rs")).unwrap();
    let layers: Vec<&str> = LAYERS.split_whitespace().collect();
    for module in paths_after("mod ", &lib) {
        assert!(
            layers.contains(&&*module) || module == "layering",
            "add {module} to LAYERS"
        );
    }
    for (index, module) in layers.iter().enumerate() {
        let files: Vec<_> = match fs::read_dir(root.join(module)) {
            Ok(entries) => entries.map(|entry| entry.unwrap().path()).collect(),
            Err(_) => vec![root.join(format!("{module}.rs"))],
        };
        for file in files {
            let imports = paths_after("crate::", &fs::read_to_string(&file).unwrap());
            for higher in &layers[index + 1..] {
                // A module can also be reached through what `lib.rs` re-exports from it.
                let exports = paths_after(&format!("pub use {higher}::"), &lib);
                let found = imports
                    .iter()
                    .find(|&name| !name.is_empty() && (name == higher || exports.contains(name)));
                assert_eq!(found, None, "{} imports from {higher}", file.display());
            }
        }
    }
}
