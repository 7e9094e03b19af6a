//! The embeddable node.
