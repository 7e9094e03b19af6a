declare module 'autobase'
declare module 'corestore'
declare module 'hyperbee'
